# Down links were stored as live

QL4, found by the clients tester (a model).

**Symptom.** `is_active` as `f`, `N` or `0.0`, or a nested `link.state` of `down`, was ignored.

**Cause.** The list of down values lacked them, and only top-level keys were examined.

**Fix.** The lists have `t`, `y`, `f`, `n` and `0.0`. A nested key with a state's name is checked for down values.
A specific name such as `operStatus` must be up, as at the top level (WL3).

**Cost.** A field such as `type` with the value `F` or `N` needs `--set sign=1`.

**Test.** `test_ingest_dialects.py`: `state_f`, `nested_state_down`, `letters_as_signs`.
