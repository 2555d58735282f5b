"""Cluster directories that version 0.1.0 wrote, for tests/test_upgrade.py."""
