//! Whole fabrics in the simulator.

mod addresses;
mod cache;
mod costs;
mod datagrams;
mod datasets;
mod drawn;
mod failovers;
mod floods;
mod gates;
mod holes;
mod homes;
mod hosts;
mod lines;
mod nat;
mod network;
mod overload;
mod replacements;
mod replay;
mod sizes;
mod sleep;
mod spinning;
mod strain;
mod support;
mod sweeps;
mod takedowns;
mod transfers;
