"""Chains, scripts, `WATCH`, queues, messages, databases, the cluster ports, users, zones and mirrors, under faults.

`clients` and `work` send commands and write down what came back. `rules` judges that record, and `runs` has the clusters and their faults.
"""
