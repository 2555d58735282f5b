# A killed client loses its assembled parts

CL23. Found by the client tester (a model).

**Symptom.** A client was killed between the two renames of the exchange. The repeat computed all parts again, and a job of
three rounds aborted.

**Cause.** The new version was in `.exchange-*`, which was deleted as a replaced one. A replacement in place likewise forgot
the parts that it had moved.

**Fix.** The inventory finds parts in both locations, and the assembly is moved back.

**Cost.** None.

**Test.** `test_export_commit.py`: `a_client_is_killed_at_each_step` lets no part be exported again.
