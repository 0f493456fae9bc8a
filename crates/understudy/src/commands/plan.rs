//! `understudy plan`: larger and more scattered clusters ease a failure, and make a second one
//! likelier to matter. The choice recommended is the safest whose extra load the machines can bear,
//! among those that best survive the loss of a rack.

use std::path::PathBuf;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use understudy_placement::sites::{choose_apart, slices_in_one_rack};

use crate::error::{Context, Error, Result};
use crate::topology::risk::{Chances, Failures, Risk};
use crate::topology::{Machine, PeerPlacement, Topology, racks};

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..=100_000))]
    machines: u32,
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..=50_000))]
    workers: u32,
    /// Racks, among which the machines are divided evenly and in order [default: none are named]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    racks: Option<u32>,
    /// The size of one copy of the data, such as 600TB
    #[arg(long)]
    data: ByteSize,
    /// The extra load, in percent, that a machine can bear while another is down
    #[arg(long, default_value_t = 35)]
    headroom: u32,
    #[command(flatten)]
    failures: Failures,
    /// Also estimate the chances by simulating this many years
    #[arg(long, value_name = "YEARS", value_parser = clap::value_parser!(u32).range(1..))]
    simulate: Option<u32>,
    /// Where to write the recommended topology [default: print it]
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
}

struct Choice {
    topology: Topology,
    risk: Risk,
    /// The largest share of the slices that has both copies in one rack.
    in_one_rack: f64,
}

pub fn run(options: &Options) -> Result<()> {
    if options.racks > Some(options.machines) {
        return Err(Error::TooManyRacks);
    }
    let plain = machines_for(options);
    let workers: Vec<u32> = plain.machines.iter().map(|machine| machine.workers).collect();
    let mut choices = Vec::new();
    for cluster_size in [2, 3, 4, 6, 8, 16] {
        for spread in [PeerPlacement::Shared, PeerPlacement::Scattered] {
            let topology = Topology { cluster_size, spread, ..plain.clone() };
            let (layout, sites) = (topology.choose_layout()?, topology.sites(|it| it.workers));
            let in_racks = slices_in_one_rack(&layout, &sites);
            let mut by_rack = vec![0u32; workers.len()];
            in_racks.for_each(|(_, rack)| by_rack[rack as usize] += 1);
            let most = by_rack.into_iter().max().unwrap_or(0);
            choices.push(Choice {
                risk: Risk::new(&layout, &workers, options.data.as_u64(), options.failures),
                in_one_rack: f64::from(most) / layout.slices().len() as f64,
                topology,
            });
        }
    }
    choices.retain(|choice| !choice.risk.has_both_copies_together());
    println!("{}\n", compare(&choices, options));
    println!("The chances are for machines that fail one by one, and count no failure of a rack.");

    let overload = |risk: &Risk| (risk.extra_load() - f64::from(options.headroom) / 100.0).max(0.0);
    let preferred = |a: &&Choice, b: &&Choice| {
        (a.in_one_rack.total_cmp(&b.in_one_rack))
            .then(overload(&a.risk).total_cmp(&overload(&b.risk)))
            .then(a.risk.chances().lost.total_cmp(&b.risk.chances().lost))
    };
    let Choice { risk, topology, .. } =
        choices.iter().min_by(preferred).ok_or(Error::NoSafeLayout)?;
    let reason = if overload(risk) > 0.0 { "the nearest to" } else { "the safest within" };
    println!(
        "Recommended: clusters of {}, {}, {reason} {}% extra load.",
        topology.cluster_size, topology.spread, options.headroom
    );
    println!("{}", describe_council(topology.council_size()));
    println!("{} gateways: spread the clients over them.", gateways_for(options));
    println!("{}", describe_growth(options));
    for warning in racks::warnings(topology, &topology.choose_layout()?) {
        println!("Warning: {warning}.");
    }
    match &options.to {
        Some(path) => {
            std::fs::write(path, topology.to_toml()).doing(format!("write {}", path.display()))?
        }
        None => println!("\n{}", topology.to_toml()),
    }
    Ok(())
}

/// A member that restarts believes nothing on its disk until a majority of the others has confirmed
/// it, which is why three members tolerate less than they would in plain Raft.
fn describe_council(members: u32) -> &'static str {
    match members {
        1 => {
            "A council of 1: everything stops while its machine is down. Three machines would \
             survive that."
        }
        3 => {
            "A council of 3: it survives one member down, but stops if another restarts \
             meanwhile, until \
             the first returns or `understudy vouch` is run. Five machines would survive that."
        }
        _ => "A council of 5: it survives two members down, or one down while another restarts.",
    }
}

/// A resize moves whole workers, so a machine with only a few cannot give up a small part of its
/// load.
fn describe_growth(Options { machines, workers, .. }: &Options) -> String {
    const ADVISED_ON_EACH: u32 = 8;
    let limit = format!("The workers are fixed, so `resize` can reach {workers} machines at most.");
    match machines * ADVISED_ON_EACH {
        advised if 2 * workers < advised => {
            format!("{limit} To leave room to grow, plan for {advised} workers.")
        }
        _ => limit,
    }
}

/// Every gateway has connections to every worker, so a large system has no more than it needs. See
/// `journal/exchanges-between-machines.md`.
fn gateways_for(options: &Options) -> u32 {
    const ALWAYS_ALLOWED: u32 = 16;
    const WORKERS_PER_GATEWAY: u32 = 200;
    options.workers.div_ceil(WORKERS_PER_GATEWAY).max(ALWAYS_ALLOWED).min(options.machines)
}

/// The gateways are far apart, and so are the council's members.
fn machines_for(options: &Options) -> Topology {
    let council_size = match options.machines {
        ..3 => 1,
        3..5 => 3,
        5.. => 5,
    };
    let machine = |number| Machine {
        rack: options.racks.map(|racks| {
            format!("rack-{}", u64::from(number) * u64::from(racks) / u64::from(options.machines))
        }),
        gateways: 0,
        workers: options.workers / options.machines
            + u32::from(number < options.workers % options.machines),
        ..Machine::new(format!("machine-{number}"), "/var/lib/understudy".into())
    };
    let mut topology =
        Topology::new("understudy".to_owned(), (0..options.machines).map(machine).collect());
    for place in choose_apart(&topology.sites(|_| 1), council_size) {
        topology.machines[place].councils += 1;
    }
    for place in choose_apart(&topology.sites(|_| 1), gateways_for(options) as usize) {
        topology.machines[place].gateways += 1;
    }
    topology.settings.share_processes(options.workers.div_ceil(options.machines));
    Topology { credentials: Some("/etc/understudy/credentials".into()), ..topology }
}

fn compare(choices: &[Choice], options: &Options) -> String {
    let simulated_years = options.simulate;
    let headings = [
        "cluster size",
        "spread",
        "peer machines",
        "extra load",
        "rebuild",
        "refused in a year",
        "lost in a year",
    ];
    let simulated_headings = simulated_years.map(|_| ["refused, simulated", "lost, simulated"]);
    let headings = headings.into_iter().chain(simulated_headings.into_iter().flatten());
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(headings.chain(options.racks.map(|_| "rows lost with a rack")));
    for Choice { topology, risk, in_one_rack } in choices {
        let mut row = vec![
            topology.cluster_size.to_string(),
            topology.spread.to_string(),
            risk.most_partners().to_string(),
            format!("{:.0}%", 100.0 * risk.extra_load()),
            format!("{:.0} min", 60.0 * risk.rebuild_hours),
        ];
        let simulated = simulated_years.map(|years| risk.simulate(years, &mut rand::rng()));
        for Chances { refused, lost } in [risk.chances()].into_iter().chain(simulated) {
            row.extend([refused, lost].map(|chance| format!("{:.3}%", 100.0 * chance)));
        }
        row.extend(options.racks.map(|_| format!("{:.3}%", 100.0 * in_one_rack)));
        table.add_row(row);
    }
    table.trim_fmt()
}
