# ThreadSanitizer reported a race on an array that mremap had moved

**Found by** a run of `make sanitize`, with two reports from workers. Each paired the zeroing of a new array with another thread's earlier `mmap` of the same address.

**Cause.** The page pool resizes a small mapping with `mremap`, which can move it to any free address. ThreadSanitizer does not intercept that call, so it still has the accesses
to the address's previous mapping. The kernel returns only an unused address, so there is no race. The pool's other moves go to a range that the same thread has just mapped.

**Fix.** A ThreadSanitizer build maps a new array instead of resizing a pooled one. No report is suppressed, and other builds are unchanged.

**Test.** `make sanitize SANITIZER=thread`. The reports were rare, and no test forces the kernel's choice of address.
