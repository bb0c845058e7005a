//! Tokens. No text passes without the key. And since native clients are told the key, no token
//! that is signed with it, whatever it claims, may harm a gateway.

#![no_main]

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::{Cluster, START, assert_resp, token_key};
use tidemark_proto::Token;

const USES: [&str; 5] = ["DO @ INCR a", "RETRY @ INCR b", "INFO @", "WAIT 10 @", "ACK 1 @"];

fuzz_target!(|input: &[u8]| {
    let decode = |text: &[u8]| Token::decode(text, &token_key(), START);
    assert!(decode(input).is_err() && decode(BASE64.encode(input).as_bytes()).is_err());
    let mac = blake3::keyed_hash(&token_key().0, input);
    let signed = BASE64.encode([input, &mac.as_bytes()[..16]].concat());
    if decode(signed.as_bytes()).is_err() {
        return;
    }
    let mut cluster = Cluster::serving();
    let ids = USES.map(|words| {
        let (id, line) =
            (cluster.connect(), format!("SESSION {}\r\n", words.replace('@', &signed)));
        assert_resp(&cluster.say(id, line.as_bytes()));
        id
    });
    cluster.assert_healthy();
    ids.into_iter().for_each(|id| assert_resp(&cluster.say(id, b"")));
});
