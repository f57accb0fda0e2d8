# Uploads through a round-robin gateway repeated their bytes

**Found by** an independent test of the sites' connections.

**How it showed.** Behind a gateway that sends each request to the next replica, an update of several pieces was sent repeatedly, or never arrived.

**Cause.** A replica ignored a piece that started beyond its own partial upload.

**Fix.** Every replica already forwards each piece to its peers. A replica that gets a piece beyond its offset now waits up to 2 s for those bytes, and fills the gap from them. The
digest of the whole update is checked as before. A status request adopts nothing, so that a site can start again after a corrupt piece.

**Cost.** Behind such a gateway each replica forwards the whole update, which multiplies the traffic between them. A replica that has lost a partial upload answers 2 s later.

**Test.** `tests/site/test_gateway.py`.
