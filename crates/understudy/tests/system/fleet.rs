//! Systems of several machines. Each loopback address stands in for one.

use std::fs;
use std::process::Command;

use tempfile::{NamedTempFile, TempDir};

use crate::support::{System, free_port, succeed, understudy};

/// One machine's entry in a topology. The first host has the gateway.
#[derive(Clone, Copy)]
pub struct Entry {
    pub host: usize,
    pub disk: usize,
    pub councils: u32,
    pub workers: u32,
    pub rack: Option<usize>,
}

pub struct Fleet {
    pub disks: Vec<System>,
    pub file: NamedTempFile,
    pub cluster_size: usize,
    /// Lines for the topology's `[settings]`.
    pub settings: &'static str,
}

pub fn entries(councils: &[u32]) -> Vec<Entry> {
    let entry = |(host, &councils)| Entry { host, disk: host, councils, workers: 1, rack: None };
    councils.iter().enumerate().map(entry).collect()
}

pub fn in_racks_of(size: usize, entries: &[Entry]) -> Vec<Entry> {
    (0..).zip(entries).map(|(place, it)| Entry { rack: Some(place / size), ..*it }).collect()
}

impl Fleet {
    pub fn new(cluster_size: usize) -> Fleet {
        let port = free_port();
        let disks = (0..8).map(|_| System { directory: TempDir::new().unwrap(), port }).collect();
        Fleet { disks, file: NamedTempFile::new().unwrap(), cluster_size, settings: "" }
    }

    pub fn write(&self, entries: &[Entry]) {
        let (port, mut text) =
            (self.disks[0].port, format!("cluster_size = {}\n", self.cluster_size));
        text += "name = \"shop\"\n[settings]\nworker_memory = \"256MiB\"\n";
        text += self.settings;
        for Entry { host, disk, councils, workers, rack } in entries {
            text += &format!(
                "[[machine]]\nhost = \"127.0.0.{}\"\ndirectory = {:?}\ncouncils = {councils}\n\
                 workers = {workers}\ngateways = {}\nsql_port = {port}\nconsole_port = {}\n\
                 node_port = {}\n",
                host + 1,
                self.disks[*disk].directory.path(),
                u8::from(*host == 0),
                port + 1,
                port + 2,
            );
            text.extend(rack.map(|rack| format!("rack = \"r{rack}\"\n")));
        }
        fs::write(&self.file, text).unwrap();
    }

    pub fn up(&self, host: usize) -> Command {
        let mut command = understudy();
        command.args(["up", "--detach", "--machine", &format!("127.0.0.{}", host + 1)]);
        command.arg("--topology").arg(self.file.path());
        command
    }

    pub fn start(&self, entries: &[Entry]) {
        self.write(entries);
        let starting = Vec::from_iter(entries.iter().map(|it| self.up(it.host).spawn().unwrap()));
        starting.into_iter().for_each(|mut command| assert!(command.wait().unwrap().success()));
    }

    pub fn stop(&self, disks: impl IntoIterator<Item = usize>) {
        disks.into_iter().for_each(|disk| drop(succeed(&mut self.disks[disk].command("down"))));
    }

    pub fn replace(&self, entries: &[Entry]) -> Command {
        self.write(entries);
        let mut command = self.disks[0].command("replace");
        command.arg("--topology").arg(self.file.path());
        command
    }

    pub fn psql(&self, sql: &str) -> String {
        succeed(Command::new("psql").args([&self.disks[0].url(), "-qAtc", sql]))
    }

    /// Kills the machine's processes, and empties its disk.
    pub fn destroy(&self, disk: usize) {
        self.stop([disk]);
        let directory = self.disks[disk].directory.path();
        fs::remove_dir_all(directory).and_then(|()| fs::create_dir(directory)).unwrap();
    }

    /// Makes the directory of the host's worker look as if it had been in use in format 8.
    pub fn make_old_worker(&self, host: usize) {
        let worker = self.disks[host].directory.path().join(format!("worker-{host}"));
        ["format-8", "log"].iter().for_each(|name| fs::create_dir_all(worker.join(name)).unwrap());
    }

    /// The names of the nodes that are seated on the host.
    pub fn nodes_on(&self, host: usize) -> Vec<String> {
        let nodes = self.disks[0].nodes().into_iter();
        let here = nodes.filter(|node| node["machine"] == format!("127.0.0.{}", host + 1));
        here.map(|node| node["name"].as_str().unwrap().to_owned()).collect()
    }

    pub fn has_directory(&self, disk: usize, node: &str) -> bool {
        self.disks[disk].directory.path().join(node).exists()
    }

    /// Each worker's cluster, as the machine with this disk has it.
    pub fn clusters(&self, disk: usize) -> Vec<u64> {
        self.disks[disk].nodes().iter().filter_map(|node| node["cluster"].as_u64()).collect()
    }
}
