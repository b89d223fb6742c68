//! Measures the CPU time and memory of a signer's 300 links. Both ends are in this process.

use std::{error::Error, fs, future::poll_fn, time::Duration};

use pawl_network::{Limits, Network, NetworkEvent};

const LINK_COUNT: u32 = 300;
const BROADCAST_COUNT: u32 = 100;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn read_cpu_time() -> Result<Duration> {
    let text = fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(text.split(' ').next().ok_or("empty schedstat")?.parse()?))
}

fn read_private_kib() -> Result<u32> {
    let text = fs::read_to_string("/proc/self/status")?;
    let field = text.lines().find_map(|line| line.strip_prefix("RssAnon:")).ok_or("no RssAnon")?;
    Ok(field.trim_end_matches("kB").trim().parse()?)
}

async fn receive_events(network: &mut Network) -> Result<()> {
    for _ in 0..LINK_COUNT {
        match poll_fn(|context| network.poll_event(context)).await {
            NetworkEvent::Connected { .. } | NetworkEvent::Received { .. } => {}
            event => return Err(format!("unexpected {event:?}").into()),
        }
    }
    Ok(())
}

async fn measure_links() -> Result<()> {
    let (address, limits) = ("127.0.0.1:0".parse()?, Limits::new(1 << 20, u32::MAX));
    let mut dialer = Network::bind(address, &[1; 32], limits)?;
    let mut listener = Network::bind(address, &[2; 32], limits)?;
    let (initial_kib, start) = (read_private_kib()?, read_cpu_time()?);
    for _ in 0..LINK_COUNT {
        dialer.dial_address(listener.get_listen_address()?);
    }
    tokio::try_join!(receive_events(&mut dialer), receive_events(&mut listener))?;
    println!("handshake, both ends: {:.0?}", (read_cpu_time()? - start) / LINK_COUNT);

    let start = read_cpu_time()?;
    for _ in 0..BROADCAST_COUNT {
        (0..LINK_COUNT).for_each(|link| dialer.send_frame(link.into(), &[0; 300]));
        dialer.flush_links();
        receive_events(&mut listener).await?;
    }
    let frame_time = (read_cpu_time()? - start) / (LINK_COUNT * BROADCAST_COUNT);
    println!("300-byte frame, both ends: {frame_time:.1?}");
    println!("memory, one end: {} KiB", (read_private_kib()? - initial_kib) / (2 * LINK_COUNT));
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    tokio::task::unconstrained(measure_links()).await
}
