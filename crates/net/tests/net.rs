//! Calls and frames, over real sockets and over the network in memory.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ripplecast_net::memory::MemoryNetwork;
use ripplecast_net::tcp::Tcp;
use ripplecast_net::*;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::sleep;

const A: ServerId = ServerId(1);
const B: ServerId = ServerId(2);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Reverse(Vec<Payload>);

impl Request for Reverse {
    const NAME: &'static str = "test.reverse";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Payload>;
}

#[derive(Serialize, Deserialize)]
struct Count(u32);

impl Frame for Count {
    const NAME: &'static str = "test.count";
}

fn answer(net: &Net) {
    net.handle(|_, Reverse(parts)| async move {
        assert!(!parts.is_empty(), "a bug in a handler");
        parts.into_iter().rev().collect()
    });
    net.open();
}

#[tokio::test]
async fn a_call_reaches_only_the_server_that_it_names() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let [a, b] = [A, B].map(|id| Net::new(id, Tcp::default(), NetOptions::default()));
    answer(&b);
    Tcp::default().listen(&b, listener, |_, _| {});
    a.set_address(B, &address);

    let parts: Vec<Payload> = vec![vec![7; 5 << 20].into(), "".into(), "end".into()];
    let reversed: Vec<_> = parts.iter().rev().cloned().collect();
    let request = Reverse(parts);
    assert!(matches!(a.call(B, &Reverse(Vec::new()), PATIENCE).await, Err(NetError::Malformed(_))));
    assert!(a.call(B, &request, PATIENCE).await.unwrap() == reversed);
    let own = b.call(B, &request, PATIENCE).await.unwrap();
    assert_eq!(own[2].0.as_ptr(), request.0[0].0.as_ptr(), "a call to itself copies nothing");

    let huge = Reverse(vec![request.0[0].clone(); 60]);
    assert!(matches!(a.call(B, &huge, PATIENCE).await, Err(NetError::TooLarge(_))));
    a.set_address(ServerId(3), &address);
    assert_eq!(a.call(ServerId(3), &request, PATIENCE).await, Err(NetError::Replaced(address)));
}

#[tokio::test]
async fn the_next_release_is_let_in_but_given_no_work_and_a_later_one_is_told_why_not() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, this) = (listener.local_addr().unwrap().to_string(), Release::this());
    let old = Net::new(B, Tcp::default(), NetOptions::default());
    answer(&old);
    old.handle_own_release(|_, Work| async {});
    Tcp::default().listen(&old, listener, |_, _| {});
    let [same, next, later] = [0, 1, 2].map(|releases| {
        let options = NetOptions { release: this.later(releases), ..NetOptions::default() };
        let net = Net::new(A, Tcp::default(), options);
        net.set_address(B, &address);
        net
    });
    let request = Reverse(vec!["stored".into()]);
    assert_eq!(same.call(B, &Work, PATIENCE).await, Ok(()));
    assert_eq!(next.call(B, &Work, PATIENCE).await, Err(NetError::OtherRelease));
    assert_eq!(next.call(B, &request, PATIENCE).await.unwrap(), request.0);
    let mismatch = Mismatch { address, theirs: this, ours: this.later(2) };
    assert_eq!(later.call(B, &request, PATIENCE).await, Err(NetError::Mismatch(mismatch.clone())));
    assert_eq!((next.mismatch(), later.mismatch()), (None, Some(mismatch)));
}

#[tokio::test]
async fn a_server_of_0_4_0_is_known_by_its_refusal() {
    use tokio::io::AsyncWriteExt;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let net = Net::new(A, Tcp::default(), NetOptions::default());
    net.set_address(B, &listener.local_addr().unwrap().to_string());
    let refuse = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        let denied = [&[1, 0, 0, 0, 1, 0, 0, 0][..], &[0; 17], &[2]].concat();
        socket.write_all(&denied).await.unwrap();
        socket
    };
    let (reply, _socket) = tokio::join!(net.call(B, &Work, PATIENCE), refuse);
    assert!(matches!(reply, Err(NetError::Mismatch(it)) if it.theirs == Release::default()));
}

#[tokio::test(start_paused = true)]
async fn frames_arrive_in_order_and_none_after_a_lost_one() {
    let network = MemoryNetwork::new(1);
    network.set_max_delay_ms(20);
    let (a, b) = (network.attach(A, "a"), network.attach(B, "b"));
    let (sender, mut received) = mpsc::unbounded_channel();
    b.on_frame(move |_, Count(count)| sender.send(count).unwrap());
    b.open();
    a.set_address(B, "b");

    let outlet = a.outlet(B).unwrap();
    (0..1000).for_each(|count| outlet.send(&Count(count)).unwrap());
    for count in 0..1000 {
        assert_eq!(received.recv().await, Some(count));
    }
    network.cut("a", "b");
    outlet.send(&Count(1000)).unwrap();
    network.reset("b");
    network.heal();
    outlet.broken().await;
    assert!(outlet.send(&Count(1001)).is_err());
    a.outlet(B).unwrap().send(&Count(5000)).unwrap();
    assert_eq!(received.recv().await, Some(5000));
}

#[derive(Serialize, Deserialize)]
struct Work;

impl Request for Work {
    const NAME: &'static str = "test.work";
    const LANE: Lane = Lane::Control;
    const CANCELLABLE: bool = true;
    type Reply = ();
}

#[tokio::test(start_paused = true)]
async fn cancellable_work_ends_when_its_caller_leaves_or_dies() {
    let network = MemoryNetwork::new(1);
    let (a, b) = (network.attach(A, "a"), network.attach(B, "b"));
    let working = Arc::new(());
    let handlers = Arc::downgrade(&working);
    b.handle(move |_, Work| {
        let working = handlers.upgrade();
        async move { std::future::pending::<()>().map(|()| drop(working)).await }
    });
    a.set_address(B, "b");
    let handlers = async || {
        sleep(Duration::from_millis(10)).await;
        Arc::strong_count(&working) - 1
    };

    for caller in [&a, &b] {
        let mut call = Box::pin(caller.call(B, &Work, PATIENCE));
        assert_eq!(tokio::select! { _ = &mut call => 0, count = handlers() => count }, 1);
        drop(call);
        assert_eq!(handlers().await, 0);
    }
    tokio::spawn(async move { a.call(B, &Work, PATIENCE).await });
    assert_eq!(handlers().await, 1);
    network.detach("a");
    assert_eq!(handlers().await, 0);
}

#[tokio::test(start_paused = true)]
async fn impatient_calls_still_open_a_connection_that_is_slow_to_open() {
    let network = MemoryNetwork::new(1);
    let (a, b) = (network.attach(A, "a"), network.attach(B, "b"));
    b.handle(|_, Work| async {});
    a.set_address(B, "b");
    network.set_opening_delay_ms(3000..3001);
    let mut replies = Vec::new();
    for _ in 0..4 {
        replies.push(a.call(B, &Work, Duration::from_millis(900)).await.is_ok());
    }
    assert_eq!(replies, [false, false, false, true]);
}

#[tokio::test(start_paused = true)]
async fn idle_connections_close_unless_an_outlet_holds_them() {
    let network = MemoryNetwork::new(1);
    let a = network.attach(ServerId(0), "0");
    for id in (1..=300).map(ServerId) {
        network.attach(id, &id.to_string()).open();
        a.set_address(id, &id.to_string());
        assert!(a.ping(id, PATIENCE).await);
        sleep(Duration::from_millis(1)).await;
    }
    let outlet = a.outlet(A).unwrap();
    assert_eq!(a.peers(), 300);
    sleep(Duration::from_secs(11)).await;
    assert_eq!(a.peers(), 257);
    sleep(Duration::from_secs(120)).await;
    assert_eq!(a.peers(), 1);
    assert!(outlet.broken().now_or_never().is_none());
    assert!(a.ping(B, PATIENCE).await);
}

#[derive(Serialize, Deserialize)]
struct Linger(Duration);

impl Request for Linger {
    const NAME: &'static str = "test.linger";
    const LANE: Lane = Lane::Control;
    const IS_INTRODUCTION: bool = true;
    type Reply = ();
}

#[tokio::test(start_paused = true)]
async fn a_connection_by_address_ends_only_after_its_calls() {
    let network = MemoryNetwork::new(0);
    let (a, b) = (network.attach(A, "a"), network.attach(B, "b"));
    b.handle(|_, Linger(time)| sleep(time));
    for seconds in [7, 7, 7, 7, 50] {
        let call = Linger(Duration::from_secs(seconds));
        assert_eq!(a.call_address("b", &call, PATIENCE).await, Ok(()));
    }
    assert_eq!(a.peers(), 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_kernel_holds_little_for_a_client_so_that_a_slow_one_is_seen_to_read() {
    use tokio::io::AsyncWriteExt;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, net) =
        (listener.local_addr().unwrap(), Net::new(B, Tcp::default(), NetOptions::default()));
    let (sender, mut clients) = tokio::sync::mpsc::unbounded_channel();
    Tcp::default().listen(&net, listener, move |stream, _| _ = sender.send(stream));
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let mut client = socket.connect(address).await.unwrap();
    client.write_all(b"GET").await.unwrap();
    let (mut served, mut taken_bytes) = (clients.recv().await.unwrap(), 0);
    while let Ok(bytes) =
        tokio::time::timeout(Duration::from_millis(300), served.write(&[0; 1 << 16])).await
    {
        taken_bytes += bytes.unwrap();
    }
    assert!(taken_bytes < 1 << 20, "{taken_bytes}");
}
