//! What the commands share: their flags and their standard output.

use crate::{stage, text};

#[tokio::test]
async fn a_bad_flag_is_named_before_anything_runs() {
    let (_folder, stage) = stage();
    for (args, cause) in [
        ("sim --phones 1 --html none/report.html", "its folder does not exist"),
        ("sim --phones 1 --html .", "this is a folder"),
        ("backend --listen localhost:0", "write an IP address and a port"),
        ("request --timeout 5s", "a number of seconds"),
        ("request --timeout 0", "a number of seconds"),
    ] {
        let output = stage.command(args.split(' ')).current_dir(stage.file("")).output().await.unwrap();
        assert_eq!(output.status.code(), Some(2), "{args}");
        assert!(text(&output.stderr).contains(cause), "{args}: {}", text(&output.stderr));
    }
}

#[tokio::test]
async fn a_reader_that_leaves_early_costs_neither_the_page_nor_the_exit_code() {
    let (_folder, stage) = stage();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = stage.command(["sim", "--phones", "1", "--seconds", "2", "--html"]);
    assert!(command.arg(stage.file("report.html")).stdout(writer).status().await.unwrap().success());
    assert!(stage.file("report.html").exists());
}

#[tokio::test]
async fn help_lists_the_labs_commands_apart() {
    let (_folder, stage) = stage();
    let help = text(&stage.command(["--help"]).output().await.unwrap().stdout).to_string();
    let (product, lab) = help.split_once("The lab, for tests and measurements:").unwrap();
    assert!(product.contains("\n  edge ") && !product.contains("\n  fleet "), "{help}");
    assert!(lab.contains("\n  fleet ") && !lab.contains("\n  edge "), "{help}");
}
