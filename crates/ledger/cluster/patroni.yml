# Patroni settings for a Larkwire ledger on three or more machines. The tests run on this very file.
#
# Give Patroni a folder that holds it and a second file, later in the alphabet, with what is particular
# to the node: `name`, `etcd3`, `restapi`, and under `postgresql` the addresses, folders, passwords, TLS
# files, `pg_hba` and `shared_buffers`. docs/ledger.md has an example.
#
# Before Patroni 3.0.4 (Debian 12 has 3.0.2), write `etcd`, not `etcd3`, and run etcd with --enable-v2.
# With `etcd3`, a paused primary can take the leader key back when it wakes, and commits are lost.
# The v2 API needs the etcd machines' clocks to agree, so prefer a later Patroni.
scope: larkwire

bootstrap:
  initdb:
    - encoding: UTF8
    - locale: C
    - data-checksums
  # Patroni unsets synchronous_standby_names on standbys, and sets it again as it promotes one. That takes effect
  # only once the checkpointer is free, and edges take no payments until then. So the setting gets a default that
  # no standby matches, in a file that every node inherits.
  post_bootstrap: >-
    psql -Xc "COPY (VALUES ('synchronous_standby_names = nobody')) TO PROGRAM 'cat >> postgresql.base.conf'"
  dcs:
    # A commit waits for a standby, even while there is none, and only that standby can be promoted.
    synchronous_mode: true
    synchronous_mode_strict: true
    check_timeline: true

    # A lost primary is replaced about `ttl` seconds later. Keep loop_wait + 2 * retry_timeout <= ttl.
    ttl: 20
    loop_wait: 2
    retry_timeout: 8
    primary_start_timeout: 15
    # The default, 1 MB, is a few milliseconds of writes at peak, and could rule out the only candidate.
    maximum_lag_on_failover: 67108864

    postgresql:
      use_slots: true
      use_pg_rewind: true
      remove_data_directory_on_rewind_failure: true
      remove_data_directory_on_diverged_timelines: true
      parameters:
        synchronous_commit: "on"
        # An edge holds one connection, and can leave one more behind while commits are stalled.
        max_connections: 1000
        # Commits stall for this long when the synchronous standby falls silent.
        wal_sender_timeout: 6s
        wal_receiver_timeout: 6s
        wal_retrieve_retry_interval: 1s
        # How far behind a returning node can be and still catch up without `patronictl reinit`.
        wal_keep_size: 4GB
        max_slot_wal_keep_size: 64GB
        # Keys are random, so each checkpoint is followed by a copy of nearly every index page in the WAL.
        checkpoint_timeout: 15min
        max_wal_size: 64GB
        # Every commit waits while a new WAL file is filled with zeros, so old files are kept for reuse.
        min_wal_size: 16GB
        # Every payment leaves a dead row in a table that should stay tiny.
        autovacuum_naptime: 5s

postgresql:
  basebackup:
    checkpoint: fast
