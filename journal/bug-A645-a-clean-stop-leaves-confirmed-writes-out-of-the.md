# A645. A clean stop leaves confirmed writes out of the archive, in silence

**Open.**
