# A time index that is derived from its column is refused (YI4)

**Found by** tester of the input fixes (a model). After the fix of WH5, `df.set_index(pd.to_datetime(df.ts, unit="ms"))` raised
`ValueError`.

**Cause.** The index had to equal its column after `astype`.

**Fix.** An index of times is ignored if its column has times or text, or numbers that give its years in some unit or date
notation. A count of times is still refused.

**Cost.** Other derived indexes, such as `df.host.str.lower()`, need another name or `reset_index(drop=True)`.

**Test.** In `tests/test_ambiguous_input.py`: `derived_from_its_column`.
