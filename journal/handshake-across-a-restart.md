# A connection could stay with a replica's stopped server

**Found by** a run of the suite under load, in which the rotation test of `tests/formats` failed twice with an unclosed socket.

**How it showed.** A replica restarts within its process when the CA changes. A client whose TLS handshake spanned that restart then got
"not ready" from a ready replica, on a connection that stayed open.

**Cause.** aiohttp closes only the connections whose handshake has ended. A later one is served by the stopped application.

The unclosed socket had another cause, which a script of ten lines shows: asyncio's default loop in Python 3.11 leaks a socket that it
accepts one iteration before the server closes. uvloop, on which a replica runs, does not.

**Fix.** A stopped server closes the connection of any request. `tests/formats` runs on uvloop, with unchanged tests.
For all other tests, a fixture makes asyncio's loop close such a socket, so that sites keep the loop that they have in production.

**Cost.** One more middleware call for each request.

**Test.** `test_a_handshake_that_spans_a_restart_does_not_reach_the_stopped_server`, and `test_a_server_in_a_test_leaks_no_socket_that_it_accepts_while_it_closes`.
