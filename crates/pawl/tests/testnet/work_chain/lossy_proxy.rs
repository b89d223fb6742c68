//! A TCP proxy that can lose its connections without closing them, as a tunnel or a host that resets does.

use std::{
    io::{Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

#[derive(Default)]
struct Counters {
    accepted_count: AtomicUsize,
    /// The connections with a lower index are lost.
    lost_count: AtomicUsize,
    /// The data that contains this text is lost.
    lost_text: OnceLock<&'static str>,
}

pub struct LossyProxy {
    pub address: SocketAddr,
    counters: Arc<Counters>,
}

impl LossyProxy {
    pub fn start(target: SocketAddr) -> Self {
        let (listener, counters) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Counters>::default());
        let proxy = Self { address: listener.local_addr().unwrap(), counters: counters.clone() };
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(target) else { continue };
                let index = counters.accepted_count.fetch_add(1, Ordering::SeqCst);
                for (source, sink) in [(&client, &server), (&server, &client)] {
                    let [source, sink] = [source, sink].map(|it| it.try_clone().unwrap());
                    let counters = counters.clone();
                    let is_lost = move |bytes: &[u8]| {
                        index < counters.lost_count.load(Ordering::SeqCst)
                            || counters
                                .lost_text
                                .get()
                                .is_some_and(|it| String::from_utf8_lossy(bytes).contains(it))
                    };
                    thread::spawn(move || forward_bytes(source, sink, is_lost));
                }
            }
        });
        proxy
    }

    /// Each open connection discards all further bytes, and neither end learns that the other has closed it.
    pub fn lose_connections(&self) {
        self.counters.lost_count.store(self.count_connections(), Ordering::SeqCst);
    }

    /// Discards each further read that contains `text`, so a call with it gets no answer.
    pub fn lose_text(&self, text: &'static str) {
        self.counters.lost_text.set(text).unwrap();
    }

    /// Counts the closed ones too.
    pub fn count_connections(&self) -> usize {
        self.counters.accepted_count.load(Ordering::SeqCst)
    }
}

fn forward_bytes(mut source: TcpStream, mut sink: TcpStream, is_lost: impl Fn(&[u8]) -> bool) {
    let mut buffer = vec![0; 1 << 16];
    _ = sink.set_nodelay(true);
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        if !is_lost(&buffer[..length]) && sink.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    if !is_lost(&[]) {
        _ = sink.shutdown(Shutdown::Both);
    }
}
