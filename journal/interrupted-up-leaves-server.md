# An interrupted `cluster up` left a server that `cluster down` did not stop (OR11)

- **Found by** the operations tester (a model), with SIGINT and SIGKILL during `cluster up`.
- **Cause.** The command wrote the PID file after `posix_spawn` had returned.
- **Fix.** The forked child writes its own PID file before `exec`, and holds the cluster directory's lock until then. It reports a failure through a pipe.
- **Also checked.** `cluster start`, `restart` and `recover` use the same function. A worker's replacement of itself has its own code, which is unchanged.
- **Cost.** A `fork` instead of a `posix_spawn` per process; not measured.
- **Test.** `test_down_stops_the_servers_of_an_interrupted_up` in `tests/test_start_order.py`.
