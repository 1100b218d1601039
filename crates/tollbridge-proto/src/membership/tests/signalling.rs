use crate::membership::Signalling;
use crate::session::{Contact, PublicKey, SessionId};
use crate::transport::{Locator, MAX_SIGNAL_BYTES, SignalError, TransportId};

const INTRODUCER: SessionId = SessionId::from_index(3);

fn create_contact(number: u8) -> Contact {
    Contact {
        key: PublicKey([number; 32]),
        locator: Locator::new(TransportId::new(1).unwrap(), ([192, 0, 2, number], 7000).into()),
    }
}

#[test]
fn answer_takes_the_route_of_the_signal_until_its_introducer_is_removed() {
    let (mut signalling, contact) = (Signalling::default(), create_contact(1));
    signalling.add_route(contact, SessionId::from_index(2));
    signalling.receive_signal(contact, INTRODUCER, b"offer");
    let signal = signalling.poll_signal().unwrap();
    assert_eq!((signal.source, &signal.payload[..]), (contact.locator, &b"offer"[..]));
    assert_eq!(signalling.find_route(contact.locator, b"answer"), Ok((INTRODUCER, contact.key)));
    signalling.remove_introducer(INTRODUCER);
    assert_eq!(
        signalling.find_route(contact.locator, b"answer"),
        Err(SignalError::NoIntroducer(contact.locator))
    );
}

#[test]
fn long_signal_is_refused() {
    let (mut signalling, contact) = (Signalling::default(), create_contact(1));
    signalling.add_route(contact, INTRODUCER);
    assert!(signalling.find_route(contact.locator, &[0; MAX_SIGNAL_BYTES]).is_ok());
    let error = signalling.find_route(contact.locator, &[0; MAX_SIGNAL_BYTES + 1]).unwrap_err();
    assert_eq!(error.to_string(), "the signal has 257 bytes, and the limit is 256");
}

#[test]
fn flood_keeps_only_the_newest_signals_and_routes() {
    let mut signalling = Signalling::default();
    for number in 0..200 {
        signalling.receive_signal(create_contact(number), INTRODUCER, &[number]);
    }
    let numbers: Vec<_> =
        std::iter::from_fn(|| signalling.poll_signal()).map(|signal| signal.payload[0]).collect();
    assert_eq!(numbers, Vec::from_iter(136..200));
    let routed =
        (0..200).filter(|&number| signalling.has_route(create_contact(number), INTRODUCER));
    assert!(routed.eq(136..200));
}
