# A member that moved after a failed join never joined (OP16)

- **Found by** the operations tester (a model).
- **Symptom.** "too many learner members" forever, with two voters.
- **Cause.** The previous member was removed by address or name, and a learner that never started has no name.
- **Fix.** A rejoin also removes every learner or nameless member whose address is not in the layout, whose supervisor is missing, or
  whose host cannot start etcd.
- **Cost.** A learner whose supervisor is silent for 3 s may have to join again.
- **Test.** `test_member_convergence.py`: `a_member_moves_after_an_interrupted_join`.
