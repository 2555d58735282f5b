"""Cluster directories that the releases wrote, for tests/test_upgrade.py."""
