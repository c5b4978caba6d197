//! `ledger import` keeps paid keys used, from files as people save them.

use larkwire_ledger::Status;

use crate::desk::*;

async fn import(desk: &Desk, content: &str, flags: &str) -> Result<String, String> {
    desk.write("paid", content);
    desk.run(&format!("import paid {flags}")).await
}

#[tokio::test]
async fn the_manuals_steps_let_new_keys_run_and_no_lost_one() {
    let manual = include_str!("../../../../docs/runbooks/backups.md");
    let desk = Desk::with_doubts(&[]).await;
    desk.run("identity --change").await.unwrap();
    desk.write("paid.csv", format!("key\n{A}\n{C}\n"));
    let commands = manual.lines().map(str::trim).filter(|line| line.starts_with("larkwire "));
    for command in commands.skip_while(|line| !line.starts_with("larkwire ledger import")).take(2) {
        assert_eq!(desk.status(B).await, Status::MayBeLost);
        desk.shell(&command.replace("HOST", HOST)).await;
    }
    assert_eq!(desk.statuses([A, B]).await, [Status::Forgotten, Status::Absent]);
    assert_eq!(desk.status(C).await, RAN);
}

#[tokio::test]
async fn lists_csv_and_json_give_the_same_keys() {
    for (content, flags) in [
        (A.to_owned(), AT_HOST),
        (format!("\u{feff}\r\n \"{A}\" \r\n\r\n"), AT_HOST),
        (format!("Idempotency-Key;Amount, EUR;Host\r\n{A};7,40;Rides.Example:443\r\n;;\r\n"), ""),
        (format!("key\thost\tuser\n{A}\tNULL\tNULL\n"), AT_HOST),
        (format!("ran\tkey\nt\t{A}\nf\t{B}"), AT_HOST),
        (format!("{{\"key\":\"{A}\",\"host\":\"{HOST}\",\"user\":\"ann\"}}"), "--host food.example"),
    ] {
        let desk = Desk::with_doubts(&[]).await;
        import(&desk, &content, &format!("{flags} --dry-run")).await.unwrap();
        assert_eq!(desk.status(A).await, Status::Absent);
        assert_eq!(
            import(&desk, &content, flags).await.unwrap(),
            format!("Keys that were imported: 1 (1 of {HOST}).\n")
        );
        assert_eq!(desk.statuses([A, B]).await, [Status::Forgotten, Status::Absent], "{content}");
    }
}

#[tokio::test]
async fn a_key_of_a_per_user_host_stays_used_only_for_its_user() {
    let desk = Desk::with_doubts(&[]).await;
    import(&desk, "key,user\n17,ann\n", &format!("--host {USERS_HOST}")).await.unwrap();
    assert_eq!(desk.ledger.status(&of_user("ann", "17")).await, Ok(Status::Forgotten));
    assert_eq!(desk.ledger.status(&of_user("bob", "17")).await, Ok(Status::Absent));
    // A token can name its user with spaces, as from a column of fixed width.
    import(&desk, "key,user\n18,cy  \n", &format!("--host {USERS_HOST}")).await.unwrap();
    for user in ["cy", "cy  "] {
        assert_eq!(desk.ledger.status(&of_user(user, "18")).await, Ok(Status::Forgotten), "{user:?}");
    }
}

#[tokio::test]
async fn a_user_with_an_odd_name_can_be_imported() {
    let desk = Desk::with_doubts(&[]).await;
    for (content, user) in [
        (r#"{"key": "17", "user": "'ann\u00a0"}"#, "'ann\u{a0}"),
        ("key,user\n17,\"Nan\"\n", "Nan"),
        ("key,user\n17,Ren%C3%A9%20Doe\n", "René Doe"),
        ("key,user\n17,50%25\n", "50%25"),
        ("key,user\n17,Zoë O'Neil\n", "Zoë O'Neil"),
        ("key\tuser\n17\tstaff\\\\ann\n", r"staff\ann"),
    ] {
        import(&desk, content, &format!("--host {USERS_HOST}")).await.unwrap();
        assert_eq!(desk.ledger.status(&of_user(user, "17")).await, Ok(Status::Forgotten), "{content}");
    }
}

#[tokio::test]
async fn a_file_with_a_bad_line_changes_nothing() {
    let desk = Desk::with_doubts(&[]).await;
    for (content, flags, cause) in [
        (format!("{A}\n"), "", "--host"),
        (format!("{A}\n"), "--host https://rides.example/", "not a host"),
        (format!("{A}\n17\n"), AT_HOST, "line 2: its key 17 is under 16 bytes"),
        (format!("{A},740\n"), AT_HOST, "begins with its heading"),
        (
            format!("key,host\n{A},{HOST}\n{B},{USERS_HOST}\n"),
            "",
            "line 3: the keys of wallet.example belong to users",
        ),
        (format!("key,user\n{A},ann\n,bob\n"), AT_HOST, "line 3: it has no `key`"),
        (format!("key\n{A}\n2.02701E+21\n"), AT_HOST, "rounded"),
        (
            format!("\u{feff}{A}\n\u{feff}{B}\n"),
            AT_HOST,
            "line 2: its `key` has the invisible character U+FEFF",
        ),
        (format!("{A}\u{a0}\n"), AT_HOST, "U+00A0"),
        (format!("key,user\n{A},\u{200b}ann\n"), AT_HOST, "its `user` has the invisible character U+200B"),
        (format!("'{A}'\n"), AT_HOST, "quotation mark"),
        (format!("b'{A}'\n"), AT_HOST, "quotation mark"),
        (format!("=\"{A}\"\n"), AT_HOST, "quotation mark"),
        (format!("key,host\n{A},'{HOST}'\n"), "", "quotation mark"),
        (format!("key\tuser\n{A}\t\"ann\"\n"), AT_HOST, "quotation mark"),
        (format!("key\thost\n{A}\tNULL\n"), "", "it has no `host`"),
        (format!("key\thost\tuser\n{A}\t{USERS_HOST}\t\\N\n"), "", "belong to users"),
        (String::new(), AT_HOST, "holds no paid key"),
    ] {
        let said = import(&desk, &content, flags).await.unwrap_err();
        assert!(said.contains(cause), "{content}: {said}");
    }
    assert_eq!(desk.status(A).await, Status::Absent);
}
