//! Messages that no healthy peer would send.

use crate::fabric::Fabric;
use selvedge_detector::{DetectorMessage, RosterId, Stamp, Unreachable};
use selvedge_testkit::ms;
use selvedge_types::net::{Frame, Sender};
use selvedge_types::{Bytes, Duration, PeerId, SiteId, ViewVersion};
use selvedge_view::Cause;

#[test]
fn nonsense_and_answers_to_another_process_prove_nothing() {
    let mut fabric = Fabric::new(&[3, 3, 3], 1);
    fabric.net.isolate(&[0], true, true);
    fabric.run(ms(3000));
    let roster: RosterId = postcard::from_bytes(&[9, 0]).unwrap();
    for number in [0, 1, fabric.net.now().0, u64::MAX] {
        let stamp: Stamp = postcard::from_bytes(&number.to_le_bytes()).unwrap();
        let (peer, version) = (PeerId(number as u32), ViewVersion(number));
        for lead in [Duration::ZERO, Duration::MAX] {
            let messages = [
                DetectorMessage::Pong { stamp, has_voted: lead.is_zero() },
                DetectorMessage::Confirm(stamp),
                DetectorMessage::Watch { stamp, every: lead, lease: Duration::MAX },
                DetectorMessage::Flash { stamp, held: lead },
                DetectorMessage::Confirmed { stamp, roster, newest: version },
                DetectorMessage::Prove { stamp, max_lead: lead },
                DetectorMessage::Borrow { stamp, max_lead: lead },
                DetectorMessage::Proven { stamp, lead, roster },
                DetectorMessage::Count { stamp, max_lead: lead },
                DetectorMessage::Counted {
                    stamp,
                    lead,
                    peers: (0..99).map(PeerId).collect(),
                    newest: version,
                    ahead: vec![peer],
                },
                DetectorMessage::Suspect(vec![Unreachable {
                    peer,
                    since: version,
                    cause: Cause::Stopped,
                }]),
                DetectorMessage::SuspectSite { site: SiteId(number as u16), as_of: version },
            ];
            for message in messages {
                let sender = Sender { peer: Some(peer), view: version, ..Default::default() };
                fabric.inject(1, 0, Frame::new(sender, &message, Bytes::new()));
                fabric.run(ms(1));
                assert!(!fabric.has_majority(0), "{message:?}");
                assert_eq!(fabric.nodes[0].detector.current_at(), None, "{message:?}");
            }
        }
    }
    assert!(fabric.convictions.is_empty());
}
