//! The parts of a host's name, as a trace gives it.

use std::net::IpAddr;

/// Stands for the host of a rank that an archive places nowhere.
pub const UNKNOWN: &str = "unknown";

/// The name by which Slurm knows a host, and its domain. An address has no domain.
pub fn split(host: &str) -> (&str, &str) {
    let is_address = host.parse::<IpAddr>().is_ok() || host.split('.').all(is_number);
    host.split_once('.').filter(|_| !is_address).unwrap_or((host, ""))
}

/// Whether it means the same machine in every job. A node's number does not.
pub fn names_a_machine(host: &str) -> bool {
    let name = split(host).0;
    !is_number(name) && ![UNKNOWN, "localhost"].contains(&name)
}

fn is_number(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

#[test]
fn an_address_stays_whole_and_a_number_is_no_name() {
    assert_eq!(split("cn16.lab.example"), ("cn16", "lab.example"));
    assert_eq!(["10.0.3.16", "010.0.3.16", "::ffff:10.0.3.16"].map(|it| split(it).1), [""; 3]);
    assert_eq!(["cn4", "10.0.3.16"].map(names_a_machine), [true; 2]);
    assert_eq!(["", "4", "004", UNKNOWN, "localhost.localdomain"].map(names_a_machine), [false; 5]);
}
