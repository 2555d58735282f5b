# Ordinary titles are refused as short headers (YI2)

**Found by** tester of the input fixes (a model). After the fix of WH3, `Switch Port Status` above `hostname,site,vendor,model`
was refused, as were `Traffic` and `=====` above `fqdn,2024,2025,2026`.

**Cause.** A title of common field names counted as a header, and a header with a number as a record.

**Fix.** One field of several words, a line without letters, `Name:` and a line with a number or date are titles. Consecutive
years or dates above other numbers make a header. Mostly common names make one too, unless the line above has only common names.

**Cost.** `Site,Paris` directly above `fqdn,town,vendor,os` and rows of text stays ambiguous.

**Test.** In `tests/test_ambiguous_input.py`: `title_does_not_change`.

This fix was later replaced: see [../design/lines-above-the-header.md](../design/lines-above-the-header.md).
