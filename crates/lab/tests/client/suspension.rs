//! A jump of the clock, as an app sees when it wakes: every timer is due before any packet has been read.

use std::time::Duration;

use tokio::time::advance;

use crate::world::{World, ok, pass, slowly, unkeyed_post};

#[tokio::test(start_paused = true)]
async fn an_answer_is_read_however_long_the_app_was_suspended() {
    // Past the silence limit, the deadline and QUIC's idle timeout.
    for seconds in [12, 40, 400] {
        let world = World::new(1, slowly);
        let phone = world.connected_phone().await;
        let payment = phone.fetch(unkeyed_post());
        pass(200).await;
        phone.radio.suspend_sockets();
        pass(1000).await;
        advance(Duration::from_secs(seconds)).await;
        pass(1).await;
        phone.radio.resume_sockets();
        assert_eq!(payment.await.unwrap().unwrap(), "ok", "{seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn time_spent_suspended_does_not_count_as_silence_while_a_request_waits_for_its_connection() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.phone();
    phone.radio.set_in_tunnel(true);
    let payment = phone.fetch(unkeyed_post());
    pass(200).await;
    advance(Duration::from_secs(15)).await;
    phone.radio.set_in_tunnel(false);
    assert_eq!(payment.await.unwrap().unwrap(), "ok");
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_deadline_passed_before_it_had_a_connection_is_not_sent() {
    let world = World::new(1, async |_, _| ok());
    let phone = world.phone_of([0], |builder| builder.timeouts(larkwire::Timeouts::default()));
    let payment = phone.fetch(unkeyed_post());
    pass(100).await;
    advance(Duration::from_secs(40)).await;
    assert_eq!(payment.await.unwrap().unwrap_err().outcome(), larkwire::Outcome::NotProcessed);
    pass(1000).await;
    assert!(world.seen().is_empty());
}
