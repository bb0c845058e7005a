"""Sectors that a disk cannot read."""

import os
from pathlib import Path

from .case import TMP
from .disks import shim

_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    char note[512], text[64] = {0};
    long first, end;
    struct stat s;
    if (!fstat(fd, &s) && sprintf(note, "%s/%lu-%lu", getenv("BAD_SECTORS"), s.st_dev, s.st_ino) && readlink(note, text, 63) > 0
        && sscanf(text, "%ld %ld", &first, &end) == 2 && at < end && at + (long)n > first) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, to, n, at);
}
"""
_NOTES = TMP + "/bad-sectors"


def wrapper() -> list[str]:
    """Starts a node on which `spoil` works."""
    os.makedirs(_NOTES, exist_ok=True)
    return ["env", "LD_PRELOAD=" + shim(_SOURCE), "BAD_SECTORS=" + _NOTES]


def spoil(path: Path, offset: int, sectors: int = 4) -> None:
    """Every later read of them fails. Parity mends only one in a stripe."""
    file, first = path.stat(), offset // 4096 * 4096
    os.symlink(f"{first} {first + sectors * 4096}", f"{_NOTES}/{file.st_dev}-{file.st_ino}")
