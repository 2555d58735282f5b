# The results table omitted rows, and had numbers as text

**Symptoms.** `batch results` had only `record_count` for a grouped job, with exit status 0 and no message. In Parquet, `weight` was a
string, so `max(weight)` gave `'99000000'` instead of 138,756,000.

**Fix.** The client reads the first 10,000 stored rows through the [row reader](../design/rows-on-stdout.md), and names every job whose rows are cut
or elsewhere. The leader reads no parts, so the HTTP table names those jobs instead.

| Question | Options | Choice |
| --- | --- | --- |
| Which strings are numbers? | Those that parse; those that the job's kind defines | The kind. A label `007` must stay text. |
| The type of sums | The smallest that fits; always a decimal | `decimal128(38, 0)`, as in exports, so the files of two nights have one schema. An F2 estimate above 38 digits needs `decimal256`. |
| `value` has both numbers and text | Text only; move the text to another column; add a column of the numbers | `value_number`. Moving the text would break documented readers. |
| `tercet ranks --values 64` sends the string `"64"` | Store typed values in the result; ask for the column's type | The type, from the batch's planning inputs, so results are unchanged. After an upgrade it is unknown, and such a value stays text. |
| An `f64` infinity or NaN is a string in JSON | Treat it as text; ask for the column's type | The type. As text it made `value` a text column and was null in `value_number`, so `max` was wrong in both. |

**Test.** `tests/test_result_rows.py`.
