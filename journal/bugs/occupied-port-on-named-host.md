# An occupied port on a named host counted as a damaged log (QO4)

- **Found by** an operations tester (a model). `cluster status` advised `cluster recover`, which discarded intact logs with their job results.
- **Cause.** The port check skipped every address that is not numeric.
- **Fix.** It binds the address on which etcd listens.
- **Also checked.** The other callers of `try_bind` see only a local cluster's numeric addresses.
- **Cost.** None.
- **Test.** `test_etcd_host_problems.py`: `an_occupied_port_is_detected_on_a_named_host` failed without the fix.
