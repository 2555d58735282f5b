# List flag changes values

PL14, found by the clients tester (a model).

**Symptom.** `ranks --values '[unknown]'` ranked `unknown`, and `acme,,beta` gave two ranks.

**Cause.** CLI11 reads brackets as a list, and its delimiter drops empty values.

**Fix.** Every bracketed argument is escaped for CLI11, and the job flags split their lists themselves.

**Cost.** `--key [a,b]` and `--key a,` are now errors.

**Test.** tests/test_list_flags.py.
