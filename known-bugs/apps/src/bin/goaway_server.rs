//! An HTTP/2 server that retires each connection after a moment, with the same call as a draining edge.
//! Like the edge, it does not start a request that is already reset. Arguments: the port. It reads cert.pem and key.pem.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};
use std::time::Duration;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

fn main() {
    let port: u16 = std::env::args().nth(1).unwrap().parse().unwrap();
    let chain = vec![CertificateDer::from_pem_file("cert.pem").unwrap()];
    let key = PrivateKeyDer::from_pem_file("key.pem").unwrap();
    #[allow(deprecated)]
    let mut tls = rustls::ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key).unwrap();
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let (tls, seen) = (tokio_rustls::TlsAcceptor::from(Arc::new(tls)), Arc::new(Mutex::new(HashSet::new())));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let listener = tokio::net::TcpListener::bind(("127.0.0.1", port)).await.unwrap();
        loop {
            let (socket, tls, seen) = (listener.accept().await.unwrap().0, tls.clone(), seen.clone());
            socket.set_nodelay(true).unwrap();
            tokio::spawn(async move {
                let mut connection = h2::server::handshake(tls.accept(socket).await.ok()?).await.ok()?;
                let (mut life, mut is_retired) =
                    (Box::pin(tokio::time::sleep(Duration::from_millis(10))), false);
                loop {
                    let (request, mut respond) = tokio::select! {
                        accepted = connection.accept() => accepted?.ok()?,
                        () = &mut life, if !is_retired => {
                            is_retired = true;
                            connection.graceful_shutdown();
                            println!("goaway");
                            continue;
                        }
                    };
                    if respond.poll_reset(&mut Context::from_waker(Waker::noop())).is_ready() {
                        println!("reset {}", request.uri().path());
                        continue;
                    }
                    if request.method() == "POST"
                        && !seen.lock().unwrap().insert(request.uri().path().to_owned())
                    {
                        println!("twice {}", request.uri().path());
                    }
                    let _ = respond.send_response(http::Response::new(()), true);
                }
                #[allow(unreachable_code)]
                Some(())
            });
        }
    })
}
