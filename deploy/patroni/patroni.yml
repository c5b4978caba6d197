# Patroni 4 settings for one shard of a Larkwire ledger, on three machines. The tests run on this very file.
#
# Give Patroni a folder that holds it and a second file, later in the alphabet, with what is particular to the node:
# `scope`, `name`, `tags`, `etcd3`, `restapi`, and under `postgresql` the addresses, folders, passwords, TLS files,
# `pgpass`, `pg_hba` and the parameters `larkwire.members` and `shared_buffers`. Set no `bin_dir`: PATH must hold the
# programs in bin/, Patroni's Python and PostgreSQL's programs. docs/runbooks/patroni.md has an example.
scope: larkwire

bootstrap:
  initdb:
    - encoding: UTF8
    - locale: C
    - data-checksums
  post_bootstrap: larkwire-guard bootstrap
  dcs:
    # A commit waits for any one standby, even while there is none.
    synchronous_mode: quorum
    synchronous_mode_strict: true
    check_timeline: true

    # The longest that a lost primary keeps its lease. `larkwire-guard` ends it far sooner if the standbys agree.
    # Keep loop_wait + 2 * retry_timeout <= ttl.
    ttl: 20
    loop_wait: 1
    retry_timeout: 8
    # A primary that has stopped may return with another disk. At any other value, Patroni restarts it unchecked.
    primary_start_timeout: 0
    # The default, 1 MB, is a few milliseconds of writes at peak, and could rule out the only candidate.
    maximum_lag_on_failover: 67108864

    postgresql:
      use_slots: true
      use_pg_rewind: true
      parameters:
        synchronous_commit: "on"
        # With `logical`, a consumer could pass for a standby.
        wal_level: replica
        # An edge holds one connection, and can leave one more behind while commits are stalled.
        max_connections: 1000
        wal_sender_timeout: 6s
        wal_receiver_timeout: 6s
        # How far behind a returning node can be and still catch up without a fresh copy.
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
  # These keep a node that lacks a confirmed commit from leading. bin/larkwire_guard/README.md says how.
  pre_promote: larkwire-guard promote
  before_stop: larkwire-guard stop
  callbacks:
    on_start: larkwire-guard follow
    on_restart: larkwire-guard follow
    on_reload: larkwire-guard follow
    on_role_change: larkwire-guard follow
  bin_name:
    postgres: larkwire-postgres
    pg_controldata: larkwire-controldata
    pg_rewind: larkwire-rewind
    pg_basebackup: larkwire-basebackup
  parameters:
    # Edges then take no payments while commits wait for any standby, as they do until Patroni has named one.
    larkwire.guarded: "on"
    # A standby waits this long twice as it turns to a new primary, which takes no commit until then.
    wal_retrieve_retry_interval: 100ms
  # Here it overrides whatever etcd says. A copy from an old backup could never catch up.
  create_replica_methods: [basebackup]
  basebackup:
    checkpoint: fast
