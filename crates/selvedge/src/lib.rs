//! A peer-to-peer runtime for fenced, replicated roles and content-addressed chunks.
