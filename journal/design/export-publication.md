# Publishing an export

## Problem

An export can be killed, repeated, resumed by another client, or spread over machines that may or may not share a
directory. It must never leave a manifest beside the wrong parts. With `run --output`, an acknowledged part exists
nowhere else.

## Options

The first two were rejected by reasoning, without being built.

| Option | Outcome |
| --- | --- |
| Remove the old export, then write parts under their final names | A failed job destroys the previous night's good export, and a reader that ignores the manifest sees a partial set for minutes. |
| Write a sibling directory and exchange the two | Moves the user's other files, and fails when the directory is a mount point. |
| **Stage in a subdirectory, then replace the parts and publish the manifest** | Chosen. It needs space for both exports, and unlinking the old one (0.25 s per GB here) is not overlapped. |

The staging directory is also the resume state. A staged part's name holds its index and record count. The new manifest is
written there after the old parts are gone and before the first rename, so its presence says that the parts under final
names belong to this job. Tests kill the client at each step.

## Shared or local directories

A flag for this would be easy to set wrongly, and two machines that share a mount but believe it local would each delete the
other's parts as stale. Instead, the first process to reach a staging directory gives it a random ID, and every process reports
the ID that it sees. The client publishes once per distinct ID, in two phases, so no manifest appears before all parts are
in position. The same listing reveals parts that were lost with a machine.

A part on a machine's own disk is never acknowledged, so the leader can recompute it until the job is published. The client
only states that the job is staged.

Wrong guess: such parts were first acknowledged once the whole job was staged, and the time from there to the publication
was thought to be short. But a job's result waits for the other sorts of its group, and a rolling restart under systemd
failed 6 of the 12 nightly sorts in that window.

## Choosing a stored part's replica

The part's index first selected among its replicas. That is as even as a random choice: of 8 parts on 4 machines, one
exporter could get none, which a fault test noticed when its failpoint was never reached. Each part now goes to the replica
that has been given the fewest.
