use crate::connection::{Directory, PeerKind};
use crate::session::{Contact, PublicKey};

#[test]
fn origin_without_an_address_is_counted_but_not_listed() {
    let origins = [(1, [192, 0, 2, 1]), (1, [192, 0, 2, 2]), (2, [0; 4])]
        .map(|(key, ip)| Contact { key: PublicKey([key; 32]), locator: (ip, 7000).into() });
    let directory = Directory::new(PublicKey([0; 32]), origins.to_vec());
    assert_eq!((directory.get_origin_count(), directory.get_origins()), (2, &origins[..2]));
    let kinds = [0, 1, 3].map(|key| directory.classify_key(&PublicKey([key; 32])));
    assert_eq!(kinds, [PeerKind::Publisher, PeerKind::Origin, PeerKind::Viewer]);
}
