# A failed command writes forged audit lines (LM5)

- **Found by** the limits tester (a model).
- **Symptom.** `dataset undo` with line feeds in its batch ID added the client's own `event=audit` line to the leader's log.
- **Cause.** Each call had to escape its values, and about 20 did not.
- **Fix.** The logger (`base/logging.cpp`) escapes control characters, Unicode line separators and `event=` in every message, so a search for
  `event=audit` finds only real events. The exporters had spdlog's default format, and now use the same logger.
- **Cost.** The exporters' log format changes.
- **Tests.** `test_role_ownership.py`: `test_a_clients_text_adds_no_line_or_event_to_a_log`, `test_the_exporters_log_in_the_servers_format`.
