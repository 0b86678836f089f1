"""Keeps one replica's log, mirror, blobs and snapshots in step with etcd and its peers."""
