# The fencing test lost two assertions

K29, from the review of the recorded bugs (a model). Checked by a model that wrote none of the changes.

`3988b38` moved the test to three coordinators. That stands, since a lone coordinator has no successor. It also ignored any
connection error, and dropped the checks of the message and of the state `recovering`.

**Test.** `fencing: a_leader_without_etcd_acknowledges_no_repeated_ingest` has both checks again. It accepts another message,
another state or a connection error only if the leader has logged `leadership_lost`.
