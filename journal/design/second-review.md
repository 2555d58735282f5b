# Second review: use by a new user, style, and the later speed work

[outside-assumptions](outside-assumptions.md) has the other part of this review.

## A new user's mistakes

`make demo`, `make package` and the README's commands ran from a clean clone. About 100 commands and calls with typical mistakes
followed. Most got a message that names the cause. These did not, and each now has a test:

| Mistake | Before | Now |
| --- | --- | --- |
| A batch filter for a misspelled dataset | The jobs ran unfiltered. | Exit status 2. A rerun drops the filters that it no longer needs. |
| A JSON field twice, such as `where` | The last one won. | Exit status 2 |
| `--where "$FILTER"` or `--output "$DIR"` with the variable unset | The option counted as absent. | Exit status 2, for every option with one value |
| A short result written to a full disk | Exit status 0 | Exit status 1 |
| A misspelled command | "A subcommand is required" | The word and the valid commands |
| Python: a named pandas index | The column was dropped. | It is stored. |
| Python: `batch_id=0` | Ignored, so a repeat stored the records twice. | Used |
| Python: NumPy values or `${` in a manifest, an empty output, a pickled `TercetError` | Exceptions | They work. |

Of 222 variants of five CSV and JSON files, as spreadsheets and people save them, none crashed the reader. Those that gave other
records had an inferred schema, in which a column such as `$1.5` becomes text. `pip install ./python` was not run, for lack of a
package index; the package was used through `PYTHONPATH`.

## Style

A search for repeated runs of six lines found only lists of constants and fields, apart from the rollback steps in
`test_catalog_recovery.py`, which now use their helpers. Scripts looked for functions, constants and failpoints without a use, for
names without a verb, for tests without a check, and for options, paths and links in `docs/` that do not exist. They found one unused
constant and two failpoints that no test armed; each now has one.

## The speed work after `3886880`

Each change to `src/` was read as a diff, a few files only in part. The one regression was
a Parquet encoding that Polars cannot read.

The unit tests and the independent check mostly use small datasets, and the new plans and kernels start above 131,072 records. So a
throwaway script drew tables of 140,000 to 2,000,000 records, with constant, few, even, unique, skewed, repeated and sorted
values of random bit widths, and with matched or unmatched retractions. It ran 40 random jobs of all kinds on each of over 140 tables, once on workers of
32 MiB with AVX2 kernels and once on larger ones with AVX-512 or SSE4 kernels. Every result passed the oracle and was the same on both
clusters. So were 192 F2 and distinct jobs on 3,000,000 records, with `epsilon` from 0.003 to 0.9 and `delta` down to 1e-18.
