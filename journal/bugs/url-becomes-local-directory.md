# A URL or `-` became a local directory

**Symptom.** `--output s3://lake/night` exited with 0 and wrote to `./s3:/lake/night`. `--output -` created the directory `-`.

**Fix.** One check is attached to every `--output` and `--export-root` by walking the command tree, so a new command gets it without a line
of its own. It runs during parsing, before any file or request. `--cluster` of the commands that create a directory uses it too.

**Wrong guess.** Matching `://` would do. Python's `Path("s3://lake")` is `s3:/lake`, so the pattern is `SCHEME:/`.

**Cost.** A relative path whose first name is a word and a colon needs `./`.

**Test.** `tests/test_output_paths.py`.
