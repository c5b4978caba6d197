//! A proxy in the environment.

use std::env;
use std::process::Command;

use http::Request;
use larkwire::Outcome;
use larkwire::client::BuildError;

use crate::{Site, echo};

/// A process's environment is shared by its tests, so this one runs again in a process for each case.
#[tokio::test]
async fn a_proxy_is_refused_unless_the_host_is_exempt_or_the_app_bypasses_it() {
    let Ok(refuses) = env::var("EXPECT_REFUSAL") else {
        for (variable, value, exempt, refuses) in [
            ("HTTPS_PROXY", "http://me:hunter2@127.0.0.1:1", "", true),
            ("all_proxy", "not a URL", "other.test", true),
            ("https_proxy", "http://127.0.0.1:1", "other.test, 127.0.0.0/8", false),
            ("https_proxy", "http://127.0.0.1:1", "*", false),
            ("HTTPS_PROXY", "", "", false),
            ("HTTP_PROXY", "http://127.0.0.1:1", "", false),
        ] {
            let mut child = Command::new(env::current_exe().unwrap());
            child.arg("a_proxy_is_refused").env_clear().env(variable, value).env("no_proxy", exempt);
            let output = child.env("EXPECT_REFUSAL", refuses.to_string()).output().unwrap();
            let printed = String::from_utf8_lossy(&output.stdout);
            assert!(printed.contains(" 1 passed"), "{variable}={value} {exempt}: {printed}");
        }
        return;
    };
    let site = Site::new();
    let server = site.serve(false);
    let (through_edge, direct) = (site.client().edge(server.local_addr()), site.client());
    let uri = format!("https://{}/", server.local_addr());
    let refuses = refuses == "true";
    if refuses {
        assert!(matches!(through_edge.clone().build(), Err(BuildError::Proxy(_))));
        let client = direct.clone().build().unwrap();
        let error = client.send(Request::get(&uri).body(()).unwrap()).await.unwrap_err();
        assert_eq!((error.outcome(), client.stats().dials), (Outcome::NotProcessed, 0));
        assert!(error.to_string().contains("NO_PROXY") && !error.to_string().contains("hunter2"));
    }
    for builder in [through_edge, direct] {
        echo(&builder.bypass_proxy(refuses).build().unwrap(), &uri).await;
    }
}
