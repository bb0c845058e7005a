# E730. It shows different hot keys alike, since it cuts long names with no mark and folds spaces. An idle cluster seems to have data at risk

**Open.**
