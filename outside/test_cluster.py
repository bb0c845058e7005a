"""The check must not take a new process for the one that had its id before."""

import signal
import subprocess
import unittest

from cluster import Pid, is_dead, send_signal


class ReusedIds(unittest.TestCase):
    def test_a_process_is_dead_once_another_has_its_id_and_that_one_is_spared(self):
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
            earlier = Pid(process.pid)
            self.assertFalse(is_dead(earlier))
            earlier.birth = "0"
            self.assertTrue(is_dead(earlier))
            send_signal([earlier], signal.SIGKILL)
        self.assertEqual(process.returncode, 0)
