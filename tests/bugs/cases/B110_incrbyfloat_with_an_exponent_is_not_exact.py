"""INCRBYFLOAT and HINCRBYFLOAT store a wrong sum if a number is written with an exponent.

 docs/commands.md: each "Adds exactly below 1e21, to 17 decimals".

Trigger: an amount or a stored value with an exponent and more digits than a double has. Redis 7.0 gets the first case right.

With --control the same numbers are written without an exponent.
"""

from rig.case import CONTROL, finish
from rig.client import DURABLE, Client
from rig.cluster import Cluster

CASES = {
    "9007199254740993e0": "9007199254740993",
    "1.234567890123456789E+18": "1234567890123456789",
    "123456789.123456789e1": "1234567891.23456789",
}
cluster = Cluster("cluster", "--shards", 1, "--workers", 1)
assert cluster.start()
client, wrong = Client(DURABLE), []
for with_exponent, plain in CASES.items():
    amount = plain if CONTROL else with_exponent
    sums = {client("INCRBYFLOAT", f"purse:{plain}", amount), client("HINCRBYFLOAT", "purses", plain, amount)}
    if sums != {plain.encode()}:
        wrong.append(f"0 + {amount} gave {sums.pop().decode()}")
finish(bool(wrong), "; ".join(wrong) or "every sum is exact")
