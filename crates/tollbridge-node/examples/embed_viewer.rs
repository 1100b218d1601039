//! Joins a stream and prints each chunk: `cargo run --example embed_viewer -- URL`.

use tollbridge_node::files::Descriptor;
use tollbridge_node::{ChunkReport, Node, OriginResolver, UdpSocket, create_viewer_config};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let location = std::env::args().nth(1).ok_or("usage: embed_viewer URL_OR_FILE")?;
    let resolver = OriginResolver::start(&Descriptor::load(&location)?);
    let config = create_viewer_config(resolver.get_stream_descriptor())?;
    let node = Node::new(config, UdpSocket::bind_any()?)?;
    resolver.forward_changes(node.get_handle())?;

    let mut chunks = node.get_handle().read_chunks();
    let node_thread = std::thread::spawn(|| node.run());

    // In async code, `chunks.read_chunk().await` works on any executor.
    while let Some(report) = pollster::block_on(chunks.read_chunk()) {
        match &report {
            ChunkReport::Played(played) => {
                let byte_count: usize = report.join_layers().iter().map(Vec::len).sum();
                println!("{}: {} layers, {byte_count} bytes", played.chunk, played.layer_count);
            }
            ChunkReport::Skipped { chunk, reason } => println!("{chunk}: skipped, {reason:?}"),
            ChunkReport::Overrun { chunk } => println!("{chunk}: read too late"),
        }
    }
    Ok(node_thread.join().map_err(|_| "the node panicked")??)
}
