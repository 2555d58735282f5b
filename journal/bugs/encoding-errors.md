# Text in another encoding got advice for binary files

**Problem.** Only UTF-16 with a byte order mark was named, and only without `--format`. UTF-32 was called UTF-16. Without a mark, and
after leading NUL bytes, the advice was `--format gensort`. Schema files, manifests and prefix tables gave syntax errors.

**Decision.** Every reader appends `get_encoding_advice` to its error. UTF-16 with a mark is converted, since
Excel and PowerShell write it. Converting other text was rejected: without a mark the encoding is a guess, and a wrong guess changes names silently. Skipping leading NUL bytes was rejected too, since a zeroed first block has lost records.
Bytes that are not UTF-8 in a CSV field that is not stored remain harmless.

**Test.** `tests/test_text_encodings.py` runs each advised command.
