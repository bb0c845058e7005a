"""Gives a cluster to the C library's own tests, and to its wrappers'. `clients/test.sh` builds them."""

import os
import subprocess
import unittest
from pathlib import Path

from cluster import Cluster

BUILD = Path(os.environ.get("NATIVE_BUILD", Path(__file__).parents[3] / "target/debug/clients"))
PASSWORD = "the-password-of-this-cluster"


class Native(unittest.TestCase):
    def start(self, *flags, **options) -> str:
        self.cluster = cluster = Cluster(*flags, **options)
        self.addCleanup(cluster.stop)
        return cluster.urls[0].removeprefix("redis://")

    def run_program(self, *command, **environment) -> str:
        return subprocess.check_output(command, env=os.environ | environment, text=True, timeout=120)

    def test_misuse_of_the_c_library_gives_a_status(self):
        # The allocator then overwrites what is freed, so a reply that has been freed reads wrongly.
        checked = {"GLIBC_TUNABLES": "glibc.malloc.perturb=165:glibc.malloc.tcache_count=0"}
        self.run_program(BUILD / "misuse-c", self.start(), **checked)

    def test_misuse_of_the_cpp_wrapper_throws(self):
        self.run_program(BUILD / "misuse-cpp", self.start())

    def test_misuse_of_the_csharp_wrapper_throws(self):
        gateway = self.start("--lease-ms", "5000", password=PASSWORD)  # It stops the worker for a moment.
        worker = str(self.cluster.pid("worker", 0))
        self.run_program("mono", BUILD / "misuse.exe", gateway, PASSWORD, worker)

    def test_the_rate_program_gets_right_answers(self):
        gateway = self.start()
        for sessions in ("1", "500"):
            output = self.run_program(BUILD / "rate", gateway, "2", sessions, "0.3")
            self.assertRegex(output, "ops_per_s [1-9]")
