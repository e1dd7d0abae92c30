//! Peers that move while they run.

use crate::fabric::Fabric;
use selvedge_types::net::{KernelProbe, Sender, SocketAddr};
use selvedge_types::{Cx, Outputs, PeerId, Probe, Rng};
use selvedge_view::{Edit, Member};
use std::sync::Arc;

#[test]
fn probes_follow_a_peer_to_its_new_address() {
    let mut fabric = Fabric::new(&[1, 1, 1], 1);
    let (mut view, mut now) = (fabric.view.clone(), fabric.net.now());
    let (detector, rng, probe) =
        (&mut fabric.nodes[0].detector, &mut Rng::new(1), &Probe::default());
    for network in [1, 2] {
        let readdress = |(peer, member): (PeerId, &Member)| {
            let address = SocketAddr::from(([192, 168, network, peer.0 as u8], 7000));
            Edit::Readdress { peer, incarnation: member.incarnation.unwrap(), address }
        };
        view = Arc::new(view.prepare(view.members().map(readdress).collect()).1);
        let out = &mut Outputs::default();
        let cx = &mut Cx { now, wall_ms: 0, sender: Sender::default(), rng, probe, out };
        detector.on_view(cx, view.clone(), Some(PeerId(0)));
        for _ in 0..50 {
            cx.now = cx.now.max(detector.deadline());
            detector.flush(cx);
        }
        now = cx.now;
        out.kernel_probes.retain(|it| matches!(it, KernelProbe::Send(_)));
        let is_listed =
            |probe| view.members().any(|(_, it)| probe == &KernelProbe::Send(it.address));
        assert!(!out.kernel_probes.is_empty());
        assert!(out.kernel_probes.iter().all(is_listed), "an old address is probed");
    }
}
