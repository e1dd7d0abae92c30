use super::*;
use selvedge_types::net::{Frame, Lane, MAX_FRAME_BYTES};
use selvedge_types::{Bytes, Rng};

fn cut(outbox: &mut Outbox, budget: usize, stream: &mut Vec<u8>) -> usize {
    outbox.cut(false, budget, &mut Vec::new(), |a, b| stream.extend([a, b].concat()))
}

fn read(stream: &[u8], rng: &mut Rng) -> Result<Vec<Received>, StreamError> {
    let (mut inbox, mut all, mut rest) = (Inbox::default(), Vec::new(), stream);
    inbox.limit = Some(MAX_FRAME_BYTES);
    while !rest.is_empty() {
        let most = rng.pick(&[3, 20, 20_000]);
        let mut part;
        (part, rest) = rest.split_at(rest.len().min(1 + rng.below(most) as usize));
        while let Some(received) = inbox.next(&mut part)? {
            all.push(received);
        }
    }
    Ok(all)
}

fn noise(rng: &mut Rng, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes);
    bytes.into()
}

#[test]
fn frames_survive_any_split_of_the_stream() {
    for seed in 0..40 {
        let (mut rng, mut outbox, mut sent) = (Rng::new(seed), Outbox::default(), Vec::new());
        for _ in 0..20 {
            let [head, body] = [(); 2].map(|()| rng.pick(&[0, 0, 1, 100, 9_000, 262_144, 300_000]));
            let frame = Frame { head: noise(&mut rng, head), body: noise(&mut rng, body) };
            outbox.push(Lane::Data, frame.clone());
            sent.push(Received::Frame(frame));
        }
        let mut stream = Vec::new();
        while cut(&mut outbox, 1 + rng.below(500_000) as usize, &mut stream) > 0 {}
        assert_eq!(outbox.bytes(), 0);
        assert!(read(&stream, &mut rng) == Ok(sent), "seed {seed}");
    }
}

#[test]
fn control_overtakes_a_chunk_that_is_half_sent() {
    let (mut rng, mut outbox, mut stream) = (Rng::new(1), Outbox::default(), Vec::new());
    let chunk = Frame { head: noise(&mut rng, 9), body: noise(&mut rng, 4 << 20) };
    let heartbeat = Frame { head: noise(&mut rng, 9), body: Bytes::new() };
    outbox.push(Lane::Bulk, chunk.clone());
    cut(&mut outbox, 1, &mut stream);
    outbox.push(Lane::Control, heartbeat.clone());
    while cut(&mut outbox, 1, &mut stream) > 0 {}
    assert!(read(&stream, &mut rng) == Ok([heartbeat, chunk].map(Received::Frame).into()));
}

#[test]
fn bad_streams_are_refused_with_their_cause() {
    let refusal = |stream: &[u8]| read(stream, &mut Rng::new(1)).unwrap_err();
    let huge = [&[8, 0, 0, 2][..], &[255; 8]].concat();
    let size = 2 * u64::from(u32::MAX);
    assert_eq!(refusal(&huge), StreamError::TooLarge { size, limit: MAX_FRAME_BYTES });
    assert_eq!(refusal(&[1, 0, 0, 9, 0]), StreamError::NoSuchLane(9));
    assert_eq!(refusal(&[9, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 7]), StreamError::Version(7));
    assert_eq!(Inbox::default().next(&mut &huge[..]), Err(StreamError::NoHello));
}

#[test]
fn noise_never_panics() {
    let mut rng = Rng::new(2);
    let refused = (0..20_000).filter(|_| {
        let stream: Vec<u8> =
            (0..64).map(|_| rng.pick(&[0, 0, 0, 0, 0, 1, 1, 2, 9, 255])).collect();
        read(&stream, &mut rng).is_err()
    });
    assert!(refused.count() > 0);
}
