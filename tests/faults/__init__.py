"""The fault harness: clients work on a real cluster under seeded faults, and their history is checked.

docs/internals/testing.md describes it.
"""
