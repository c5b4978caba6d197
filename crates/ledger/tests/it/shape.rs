//! Shards of any shape but three members that stream from the primary and replay at once.

use std::time::Duration;

use tokio::process::Command;
use tokio::time::sleep;

use crate::support::*;

const DELAYED: &str = "postgresql: {recovery_conf: {recovery_min_apply_delay: 1h}}";
const HAS_DATA: &str = "ready to accept read-only";

fn members(names: &str) -> String {
    format!("postgresql: {{parameters: {{larkwire.members: '{names}'}}}}")
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_fourth_node_gets_no_copy_is_told_why_and_holds_up_no_failover() {
    let run = Run::start(&[]).await;
    let primary = run.ask("primary").await;
    for (settings, advice) in [
        ("{}".into(), "node3 is not in `larkwire.members`"),
        (members("node0,node1,node2,node3"), "name exactly three members"),
        (
            "postgresql: {create_replica_methods: [basebackup, wal_e]}".into(),
            "remove `create_replica_methods`",
        ),
        (members("node0,node1,node3"), "this shard's members are node0,node1,node2"),
    ] {
        run.add_a_fourth_node(&settings).await;
        run.until_logged("3", advice).await;
    }
    run.survive(&["kill", &primary]).await;
    assert!(!run.log_of("3").contains(HAS_DATA));
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_fourth_node_that_has_the_data_streams_nothing_and_holds_up_no_failover() {
    let run = Run::start(&[]).await;
    let [primary, standby, _] = run.roles().await;
    run.survive(&["save", &standby]).await;
    std::fs::remove_file(run.file(&standby, "saved/data/postmaster.pid")).unwrap();
    let disk = run.file("3", "disk");
    std::fs::create_dir_all(&disk).unwrap();
    let mut copy = Command::new("cp");
    assert!(copy.arg("-a").arg(run.file(&standby, "saved/data")).arg(disk).status().await.unwrap().success());
    let settings = "
postgresql:
  parameters: {larkwire.members: 'node0,node1,node3'}
  recovery_conf: {recovery_min_apply_delay: 1h}
tags: {failover_priority: 9}";
    run.add_a_fourth_node(settings).await;
    run.until_logged("3", HAS_DATA).await;
    // That adds it to the relay.
    run.survive(&["reset"]).await;
    run.until_logged("3", "this shard's members are").await;
    run.survive(&["kill", &primary]).await;
    assert!(!run.log_of("3").contains("started streaming"));
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_member_that_is_given_a_delay_is_told_to_remove_it_and_holds_up_no_failover() {
    let run = Run::start(&[]).await;
    let [primary, standbys @ ..] = run.roles().await;
    for standby in &standbys {
        run.configure(standby, DELAYED);
        run.until_logged(standby, "`recovery_min_apply_delay` is ignored").await;
    }
    run.survive(&["kill", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_member_that_is_tagged_to_cascade_or_not_to_confirm_is_refused_until_that_is_undone() {
    let run = Run::start(&[]).await;
    let [primary, tagged, third] = run.roles().await;
    let admin = run.admin(&tagged).await;
    let streams = async || {
        !admin
            .query("SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'", &[])
            .await
            .unwrap()
            .is_empty()
    };
    for (tag, value) in [("replicatefrom", format!("node{third}")), ("nosync", "true".into())] {
        run.configure(&tagged, &format!("tags: {{{tag}: {value}}}"));
        run.until_logged(&tagged, &format!("remove the tag `{tag}`")).await;
        sleep(Duration::from_secs(3)).await;
        assert!(!streams().await && run.try_cluster(&["healthy"]).await.is_err());
    }
    run.configure(&tagged, "{}");
    run.until_healthy().await;
    run.survive(&["kill", &primary]).await;
    run.check().await;
}

#[tokio::test]
#[ignore = "needs Patroni; run crates/ledger/cluster/test.sh"]
async fn a_node_is_rewound_and_copied_although_another_shard_has_rewritten_its_password_file() {
    let run = Run::start(&[]).await;
    let node = run.ask("primary").await;
    run.lose_the_primary_with_wal_of_its_own().await;
    for hook in ["larkwire-rewind", "larkwire-basebackup"] {
        // Patroni names no file when it only asks for --help.
        let overwrite = r#"[ -z "$PGPASSFILE" ] || echo 'other:1:*:other:other' >"$PGPASSFILE""#;
        run.start_with_prefixed_hook(&node, hook, overwrite).await;
        run.until_healthy().await;
        assert!(!run.log_of(&node).contains("afresh"), "the rewind failed");
        run.cluster(&["kill", &node]).await;
        run.cluster(&["wipe", &node]).await;
    }
    run.check().await;
}
