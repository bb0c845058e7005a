"""For a case whose premise is that nothing goes wrong. A process that the machine keeps from running is paused, which is a fault."""

from collections.abc import Iterable

from .case import say, too_slow
from .stalls import Stalls

# In seconds: a gateway's default timeout, and how much of it is left when a write may pass its worker's window.
OP_TIMEOUT, REPRIEVE = 3.0, 0.9
MAX_EXCUSED = 100


class NoFault(Stalls):
    """Watches some processes until `stop`. Times are those of `time.monotonic`."""

    def lost_before(self, moment: float, seconds: float) -> float:
        """The most that one thread waited for a processor, in about so long before that moment."""
        before = next((waits for at, waits in reversed(self._samples) if at <= moment - seconds), self._samples[0][1])
        after = next((waits for at, waits in self._samples if at >= moment), self._samples[-1][1])
        return max(waited - before.get(thread, 0) for thread, waited in after.items())

    def need_before(self, failed_at: float, seconds: float, slack: float) -> None:
        """Gives no verdict if, in so long before a failure, the machine took half of the slack that the product leaves."""
        lost = self.lost_before(failed_at, seconds)
        line = f"before the failure, a thread waited for a processor for {lost:.2f} s of about {seconds:.1f} s"
        if lost >= slack / 2:
            too_slow(line)
        say(line)

    def need_before_timeouts(self, failed_at: Iterable[float]) -> None:
        """For large writes. The first to fail brings down others, and may itself wait a timeout for its turn to be told."""
        failures = sorted(failed_at)
        if 0 < len(failures) <= MAX_EXCUSED:
            first = failures[0]
            moments = [first, *(at for at, _ in self._samples if first - 2 * OP_TIMEOUT < at < first)]
            self.need_before(max(moments, key=lambda at: self.lost_before(at, REPRIEVE)), REPRIEVE, slack=REPRIEVE)
