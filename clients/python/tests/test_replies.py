"""The reader of replies, with no cluster."""

import unittest
from contextlib import suppress

import redis
from tidemark._replies import Replies, text_of

WIRE = b"*4\r\n$4\r\na\r\nb\r\n%1\r\n+k\r\n~2\r\n:-7\r\n,0.5\r\n*0\r\n$-1\r\n_\r\n#f\r\n=6\r\ntxt:hi\r\n$0\r\n\r\n"
REPLIES: list[object] = [[b"a\r\nb", {b"k": [-7, 0.5]}, [], None], None, False, b"hi", b""]


class Reading(unittest.TestCase):
    def test_replies_may_arrive_in_pieces_of_any_size(self) -> None:
        for size in range(1, len(WIRE)):
            replies = Replies()
            self.assertEqual([it for at in range(0, len(WIRE), size) for it in replies.read(WIRE[at : at + size])], REPLIES)

    def test_only_an_error_that_stands_alone_can_fail_the_connection(self) -> None:
        [[nested]] = Replies().read(b"*1\r\n-NOAUTH no\r\n")
        self.assertEqual(text_of(nested), "NOAUTH no")
        self.assertRaises(redis.AuthenticationError, list, Replies().read(b"-NOAUTH no\r\n"))

    def test_a_table_that_is_a_key_becomes_a_tuple(self) -> None:
        wire = b"%2\r\n*2\r\n:3\r\n*0\r\n+a\r\n%1\r\n:1\r\n*1\r\n:2\r\n+b\r\n"
        with suppress(redis.InvalidResponse):  # With hiredis, only the retry's reply is read.
            list(Replies().read(wire))
        self.assertEqual(list(Replies().read(wire)), [{(3, ()): b"a", ((1, (2,)),): b"b"}])
