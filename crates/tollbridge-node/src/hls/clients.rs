//! Tells apart the clients that load the media playlists of one claim, as after a URL is shared.
//!
//! Each client is a device in the ledger, and the latest replaces the others. A player that changes
//! its network does that once, whereas two players would at every reload, so the rate is limited.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::time::Duration;

use axum::http::{HeaderMap, header};
use governor::{DefaultKeyedRateLimiter, Quota};
use sha2::{Digest, Sha256};
use tollbridge_proto::session::TokenId;
use tollbridge_proto::tokens::{Claim, DeviceId, Refusal, TokenLedger};
use tollbridge_proto::transport::get_client_network;

use crate::public::parse_forwarded_ip;
use crate::read_unix_time;

/// The bytes of a device that come from the claim. The others identify the client.
const CLAIM_BYTES: usize = 4;
const CHANGE_INTERVAL: Duration = Duration::from_secs(30);
const CHANGE_BURST_COUNT: NonZeroU32 = NonZeroU32::new(4).unwrap();

/// Limits the changes of client for each token and claim.
pub(super) type ChangeLimiter = DefaultKeyedRateLimiter<[[u8; 8]; 2]>;

pub(super) fn create_change_limiter() -> ChangeLimiter {
    let quota = Quota::with_period(CHANGE_INTERVAL).expect("the interval is not zero");
    ChangeLimiter::keyed(quota.allow_burst(CHANGE_BURST_COUNT))
}

/// Returns the device of the client at `ip` that repeats the claim of `player`, equal at every origin.
pub(super) fn derive_device(player: DeviceId, ip: IpAddr, headers: &HeaderMap) -> DeviceId {
    // The first entry names the player also behind a CDN that is not configured as a proxy.
    let forwarded = headers.get("x-forwarded-for").and_then(|value| value.to_str().ok());
    let forwarded_ip =
        forwarded.and_then(|list| parse_forwarded_ip(list.split(',').next()?.trim()));
    let network = get_client_network(forwarded_ip.unwrap_or(ip).to_canonical());
    let user_agent = headers.get(header::USER_AGENT).map_or(&[][..], |value| value.as_bytes());
    let digest = Sha256::new_with_prefix(format!("{network} ")).chain_update(user_agent).finalize();
    DeviceId(std::array::from_fn(
        |index| if index < CLAIM_BYTES { player.0[index] } else { digest[index] },
    ))
}

/// Records the `claim` of a client. Returns false if another client of the same claim holds `token`
/// and `may_replace` is false.
pub(super) fn claim_for_client(
    ledger: &mut TokenLedger,
    token: TokenId,
    claim: Claim,
    may_replace: bool,
) -> Result<bool, Refusal> {
    let is_same_claim =
        |other: &Claim| other.device.0[..CLAIM_BYTES] == claim.device.0[..CLAIM_BYTES];
    let claims = ledger.list_claims(token);
    match claims.iter().position(is_same_claim) {
        Some(1..) => return Err(Refusal::Displaced),
        Some(0) if claims[0].device != claim.device => match may_replace {
            true => ledger.replace_holder(read_unix_time(), (token, claim.device)),
            false => return Ok(false),
        },
        Some(0) | None => {}
    }
    ledger.claim_token(read_unix_time(), token, claim).map(|()| true)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: TokenId = TokenId([1; 8]);

    fn create_claim(player: u8, ip: &str) -> Claim {
        let device = derive_device(DeviceId([player; 8]), ip.parse().unwrap(), &HeaderMap::new());
        Claim { time_ms: 1_000 * u64::from(player), device }
    }

    #[test]
    fn player_keeps_its_token_across_networks_until_another_claim_displaces_it() {
        let mut ledger = TokenLedger::default();
        let [home, mobile, third] =
            ["192.0.2.1", "2001:db8::1", "192.0.2.3"].map(|ip| create_claim(1, ip));
        assert_eq!(claim_for_client(&mut ledger, TOKEN, home, false), Ok(true));
        for claim in [mobile, home, mobile] {
            assert_eq!(claim_for_client(&mut ledger, TOKEN, claim, false), Ok(false));
            assert_eq!(claim_for_client(&mut ledger, TOKEN, claim, true), Ok(true));
        }
        let later = create_claim(2, "192.0.2.1");
        assert_eq!(claim_for_client(&mut ledger, TOKEN, later, false), Ok(true));
        for claim in [home, mobile, third] {
            assert_eq!(claim_for_client(&mut ledger, TOKEN, claim, true), Err(Refusal::Displaced));
        }
    }

    #[test]
    fn player_is_one_device_behind_every_server_of_a_cdn() {
        let derive_behind = |server: &str, forwarded: &str| {
            let headers = [("x-forwarded-for".parse().unwrap(), forwarded.parse().unwrap())];
            derive_device(DeviceId([1; 8]), server.parse().unwrap(), &HeaderMap::from_iter(headers))
        };
        let expected = create_claim(1, "2001:db8::1").device;
        assert_eq!(derive_behind("192.0.2.1", "2001:db8::1"), expected);
        assert_eq!(derive_behind("192.0.2.2", "[2001:db8::2]:4711, 192.0.2.9"), expected);
        assert_ne!(derive_behind("192.0.2.1", "2001:db8:1::1"), expected);
    }
}
