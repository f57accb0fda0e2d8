# A replica loaded a certificate that no client accepts

**Found by** an independent test of the operator's tools.

**How it showed.** With a certificate of a retired CA, a replica was ready and had no alert, because its peers' connections stayed open. No new client could connect.

**Cause.** It checked only that the file loads, and its expiry.

**Fix.** It first makes a TLS handshake in memory, as a client that trusts `ca.pem` and expects its host. On a failure it keeps the former certificate, and raises the alert `certificate`. etcd reads the file by itself, so the alert is urgent.

**Cost.** One handshake for each new file. **Test.** `test_a_certificate_of_another_authority_raises_an_alert_and_is_not_loaded` in `tests/admin/test_rotation.py`.
