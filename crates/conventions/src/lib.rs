//! Tests of the source tree itself. `CONTRIBUTING.md` states each rule and its reason.

#![cfg(test)]

mod dependencies;
mod layers;
mod tree;
mod width;
