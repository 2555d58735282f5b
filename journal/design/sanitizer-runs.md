# Sanitizer runs

**Problem.** The cluster recovers from a crashed server, so a test can pass although a sanitizer stopped one.

**Choice.** Every process writes its reports to a file through `log_path`, and any such file fails `make sanitize`.

| GCC 15 runtimes, on a program with one error of each kind | ASan's report | UBSan's report |
| --- | --- | --- |
| Both shared | file | stderr |
| Only UBSan static | stderr | file |
| Both static (chosen) | file | file |

ASan does not check the bounds of a mapping, so its build takes large `Array`s from the heap. `ScratchArray`s of 2 MiB or
more are still mappings, and unchecked.

## Findings

- The readers recognized a null by the address of a string literal. That held only while the linker merged the literal's
  copies, which it does not under ASan. The sentinel is now an inline array.
- TSan reported only reference counts inside Arrow and a certificate cache inside libcrypto. Neither library is
  instrumented, so both are suppressed.

## Wrong guess

The miss-rate tests had not finished after 8 CPU-minutes under TSan, so sanitized runs use 100 seeds. That broke the test
that an undersized F2 sketch misses more often than 1%, since its rate is 1.7%. Those tests keep 1,000 seeds.
