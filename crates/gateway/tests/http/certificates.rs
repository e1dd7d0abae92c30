//! What a renewal of the HTTPS certificate takes, and what it says of the rest.

use crate::fabric::Fabric;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair, date_time_ymd};

fn signer(until: i32) -> CertifiedIssuer<'static, KeyPair> {
    let mut asked = CertificateParams::default();
    asked.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    asked.not_after = date_time_ymd(until, 1, 1);
    CertifiedIssuer::self_signed(asked, KeyPair::generate().unwrap()).unwrap()
}

fn signed(key: &KeyPair, by: &CertifiedIssuer<KeyPair>) -> String {
    CertificateParams::new(["localhost".into()]).unwrap().signed_by(key, by).unwrap().pem()
}

fn renew(fabric: &Fabric, chain: &str, key: &str) -> Result<(), String> {
    let files = ["chain.pem", "key.pem"].map(|name| fabric.dir.path().join(name));
    std::fs::write(&files[0], chain).unwrap();
    std::fs::write(&files[1], key).unwrap();
    let renewed = fabric.servers[0].renew(&files[0], &files[1]);
    renewed.map_err(|error| format!("{error:#}").replace(fabric.dir.path().to_str().unwrap(), ""))
}

#[tokio::test]
async fn no_error_quotes_a_key_that_has_lost_its_line_breaks() {
    let (fabric, key) = (Fabric::start().await, KeyPair::generate().unwrap());
    let own = signed(&key, &signer(3000));
    let cause = "its PEM is damaged; is it cut short, or has it lost its line breaks?";
    for joint in [" ", "\\n", ""] {
        let joined = key.serialize_pem().replace('\n', joint) + "\n";
        let alone = renew(&fabric, &own, &joined);
        assert_eq!(alone, Err(format!("can't read a key from /key.pem: {cause}")));
        let both = renew(&fabric, &(own.clone() + &joined), &joined);
        assert_eq!(both, Err(format!("can't read certificates from /chain.pem: {cause}")));
    }
}

#[tokio::test]
async fn a_renewal_needs_a_sound_signer_and_ignores_one_that_has_expired() {
    let (fabric, key) = (Fabric::start().await, KeyPair::generate().unwrap());
    let (sound, other, expired) = (signer(3000), signer(3000), signer(2001));
    let takes = |chain: &[String]| renew(&fabric, &chain.concat(), &key.serialize_pem()).is_ok();
    let damaged = sound.pem().replace(&format!("{}\n", sound.pem().lines().nth(3).unwrap()), "");
    assert!(takes(&[signed(&key, &sound), sound.pem(), expired.pem()]));
    let mut odd = CertificateParams::new(["localhost".into()]).unwrap();
    odd.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    assert!(takes(&[odd.signed_by(&key, &sound).unwrap().pem(), sound.pem()]));
    assert!(!takes(&[signed(&key, &sound), damaged]));
    assert!(!takes(&[signed(&key, &sound), other.pem()]));
    assert!(!takes(&[signed(&key, &expired), expired.pem()]));
}
