# Filters: sets of boundaries over words

## Problem

A batch has about 200 distinct filters over 12 column types, evaluated on every record.

## Decision

Every condition on a column compiles to one form: a sorted list of boundaries, where a value matches if an odd number
of them are at or below it. Comparisons, `between`, lists and prefixes then share one evaluator, one min/max test and
one rule for literals outside the type's range. Negation is normalized, so `x < 5` and `x >= 5` are one node.

A kernel per operator and type was the alternative. It was not built: it multiplies the cases to test, and it finds
fewer common subexpressions.

An address set is split into sets of single words, so an IPv4 prefix is a range test on the low word and a shared test
that the high word is 0. A list within 512 consecutive values, such as a set of exporters, is one in-register table
lookup instead of one pass per element.

In the scan of the 120 order jobs, with 74 distinct filters, the filter functions take about 11% of 85 ns per record:
0.13 ns per filter and row, without decoding.

## Wide values and long lists

Strings, and lists beyond 64 ranges, took a binary search per row: 28 to 36 ns for a job with two scans or one long list. A wide
value is now compared with each boundary one word at a time on bitmaps, and stops, without decoding the rest, once no row ties. A set with
many boundaries first looks up its leading word in a table of up to 64 KiB. [statistics-scan.md](statistics-scan.md) has the times.
