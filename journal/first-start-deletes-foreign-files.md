# A worker's first start deleted other programs' files

**Found by** the operations tester (a model).

**Symptom.** With `disks=/data`, the files in `/data/incoming`, `scratch` and `trash` disappeared without a message.

**Cause.** A directory without an identity counted as empty, and the worker empties those three.

**Fix.** Before it claims a directory, a process moves each nonempty directory in which a worker deletes files to `foreign-*`, which `cluster status` names.
Refusing the disk was rejected: a worker whose directory was erased while it ran could then not start.

**Failed attempt.** The first fix omitted `quarantine/`, and took any directory with `segments/` for a worker's. A tester (a model) lost files both ways.
Now only a replica's name or a worker's state shows that. That version missed plain files with such names, which another tester (a model) found.

**Cost.** None.

**Test.** `identity: a_first_start_keeps_the_files_of_other_programs`
