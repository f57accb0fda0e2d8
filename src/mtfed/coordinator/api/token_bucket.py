"""A limit on the rate of an event."""

import math
import time
from dataclasses import dataclass


@dataclass
class TokenBucket:
    _tokens_per_second: float
    _capacity: float
    _full_at: float = -math.inf

    def take_token(self) -> bool:
        """Return whether the bucket had a token."""
        now = time.monotonic()
        full_at = max(now, self._full_at) + 1 / self._tokens_per_second
        if full_at - now > self._capacity / self._tokens_per_second:
            return False
        self._full_at = full_at
        return True
