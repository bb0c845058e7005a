# A646. A replaced cluster that starts again confirms writes

**Open.**
