# 400. Parity within one copy

## The problem

With one copy, one flipped bit made a whole shard unloadable unless its owner lived to write it again (A93). The log is a hash chain, so a load
cannot pass a bad block, and skipping it would give wrong answers. The copy needs redundancy of its own.

## Options

The costs are worked out from the layout. None was measured.

| Option | Mends | Cost | Verdict |
| --- | --- | --- | --- |
| Flip each bit until the record's hash matches | One bit, in old files too | 4M hashes of 512 KiB for one chunk, which is minutes | Disks lose sectors more often than bits |
| Load all but the damaged keys | Nothing | None | A lost effect may be a deletion or half a trade |
| A parity file for each sealed file | Any sector | A second file to sync, prune and scrub | The open segment, of up to 64 MiB, has none |
| A parity sector in every write | Any sector | Three sectors for a commit that took one | Small disks would fill, and compact, three times as fast |
| Narrow parity in each write's padding, and a parity sector for every 256 KiB | 64 bytes in any write, and a sector in any full stripe | At most 3% of a file | **Chosen** |

Plain XOR cannot say which row is wrong, and a checksum for each row would not fit in the padding. So the parity holds the *sum* of the rows' hashes.
Trying the correction on one row then costs that row's hash, and a search of the whole stripe is linear. A mended record must still match its own hash
and the chain, so parity cannot make a wrong answer.

Parity is a record of a new kind at the end of a write. Earlier releases take it for a torn tail and step over it, so the format's number stays 1.
Their files load as before, and gain parity at their next compaction.

A load may use mended records, but the copy claims nothing by them. So the owner writes them again at once, and commits nothing on a log whose
redundancy is spent. That is judged block by block: judging whole segments would start a repair after any power cut that tore one sector.

## What went wrong on the way

- A blank first sector was taken for the padding after a file's header, so nothing tried to mend it. The test that spoils each sector in turn found that.
- The first plan scrubbed only records. Rotten parity would then have been found only when it was needed.
- `MemDisk::misread` flipped one bit, which parity now mends. It garbles the whole file, so that the tests of misreads still reach their cases.

## What it costs, and what is left

Two sectors for each stripe: 1.6% of a snapshot, and up to 3% of a log. One small write in 23 spills into another sector. The disk threads hash and XOR each
byte once more, or twice in a small write.

An only copy is still lost if its owner dies before the repair and the damage is larger: two sectors of one stripe, or a whole sector among the last
256 KiB of a file, which have only narrow parity. Files of earlier releases have none.
