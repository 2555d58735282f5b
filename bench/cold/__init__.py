"""The batch on several hosts, with data that exceeds their memory."""
