# A610. With one copy, damage that a migration finds is not repaired, and a clean restart then loses the shard

**Open.**
