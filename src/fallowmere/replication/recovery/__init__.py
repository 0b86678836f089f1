"""Starts a replica's etcd member, once a recovery quorum rules out a lost write."""
