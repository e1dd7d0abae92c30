//! How a Selvedge caller routes, hedges and retries requests.
#![no_std]
