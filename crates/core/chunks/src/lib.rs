//! How a Selvedge peer keeps, compares and mends its chunks.
#![no_std]
