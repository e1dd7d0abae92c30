//! Parity restores what was lost, and nothing makes the decoder panic.

use selvedge_line::fec::{Decoder, Encoder, payload};
use selvedge_types::Rng;

fn noise(rng: &mut Rng, most: u64) -> Vec<u8> {
    (0..rng.below(most)).map(|_| rng.u64() as u8).collect()
}

/// The datagrams of one group, parity last.
fn encode(encoder: &mut Encoder, packets: &[Vec<u8>], loss: f64) -> Vec<Vec<u8>> {
    let mut datagrams = vec![Vec::new(); packets.len()];
    packets.iter().zip(&mut datagrams).for_each(|(it, out)| encoder.protected(it, loss, out));
    datagrams.extend(encoder.close().map(|(label, symbol)| [&label[..], &symbol].concat()));
    datagrams
}

#[test]
fn as_many_losses_as_there_is_parity_are_restored_in_any_order() {
    let (mut rng, mut encoder, mut decoder) = (Rng::new(1), Encoder::default(), Decoder::default());
    for _ in 0..2000 {
        let mut packets: Vec<_> = (0..=rng.below(32)).map(|_| noise(&mut rng, 200)).collect();
        let mut datagrams = encode(&mut encoder, &packets, rng.pick(&[0.002, 0.01, 0.04]));
        rng.shuffle(&mut datagrams);
        datagrams.truncate(packets.len());
        let mut received: Vec<_> =
            datagrams.iter().filter_map(|it| Some(payload(it)?.to_vec())).collect();
        received.extend(datagrams.iter().flat_map(|datagram| decoder.receive(datagram)));
        packets.sort();
        received.sort();
        assert_eq!(received, packets);
    }
}

#[test]
fn parity_follows_the_loss() {
    let parity = |packets, loss| {
        encode(&mut Encoder::default(), &vec![vec![1]; packets], loss).len() - packets
    };
    assert_eq!([0.0, 0.001, 0.005, 0.02].map(|loss| parity(32, loss)), [0, 1, 2, 4]);
    assert_eq!([0.0, 0.005].map(|loss| parity(1, loss)), [0, 1]);
}

#[test]
fn forged_datagrams_do_no_harm_to_later_groups() {
    let (mut rng, mut decoder) = (Rng::new(2), Decoder::default());
    for _ in 0..200_000 {
        let label = [
            4 + rng.below(8) as u8,
            rng.pick(&[0, 1, 2, 31, 32, 33, 35, 36]),
            rng.pick(&[0, 1, 2, 3, 33]),
        ];
        let datagram = [&label[..rng.pick(&[1, 3, 3, 3])], &noise(&mut rng, 8)].concat();
        payload(&datagram);
        decoder.receive(&datagram);
    }
    let datagrams = encode(&mut Encoder::default(), &[vec![7; 9]], 0.01);
    assert_eq!(decoder.receive(&datagrams[1]), [vec![7; 9]]);
}
