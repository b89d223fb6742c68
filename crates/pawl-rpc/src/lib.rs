//! The node's HTTP and WebSocket server.
