# JSON's NaN, objects and arrays became devices

QL2 and QL3, found by the clients tester (a model).

**Symptom.** `NaN` joined all devices with an unconnected port. `DataFrame.to_json()` became one link between two objects.

**Cause.** The reader returns every value as text, without its JSON type.

**Fix.** The reader knows the device fields. There a bare `NaN` is null, and an object or array is an error. Other string columns
still take such values as written.
At first, an object with a selected member escaped the check (WL2).

**Cost.** None.

**Test.** `test_ingest_dialects.py`: `nan_device`, `object_as_device`, `array_as_device`.
