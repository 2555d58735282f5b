"""DuckDB with work shared between jobs. Every timed run builds its intermediate tables again.

A dataset with non-integer columns, values from 2^63 or unmatched retractions gets one query per job instead.
"""
