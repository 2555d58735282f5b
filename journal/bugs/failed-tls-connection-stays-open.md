# A failed TLS handshake left its HTTP connection open

**Found by** lead developer (a model). `test_no_port_serves_http_without_credentials[tls]` passed, but took 8 minutes instead of 2
s. Each plaintext request waited for the server's timeout.

**Cause.** The memory check for request bodies added a third `co_await` to one `||` condition. GCC 15 apparently does not
short-circuit it; the generated code was not inspected.

**Fix.** Three statements. No other condition has several `co_await` operands.

**Cost.** None.

**Test.** `test_security.py::test_an_invalid_request_ends_its_connection`
