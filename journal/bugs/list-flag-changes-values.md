# List flag changes values

PL14, found by the clients tester (a model).

**Symptom.** `ranks --values '[unknown]'` ranked `unknown`, and `acme,,beta` gave two ranks.

**Cause.** CLI11 reads brackets as a list, and its delimiter drops empty values.

**Fix.** Every bracketed argument is escaped for CLI11, and the job flags split their lists themselves.

**Cost.** `--key [a,b]` and `--key a,` are now errors.

**Test.** tests/test_list_flags.py.

The first fix gave `--values acme, beta` an empty third value (VC6, found by the tester of the client fixes, a model).
A comma and the boundary of an argument are now one separator.
