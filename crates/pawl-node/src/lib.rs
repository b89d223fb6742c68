//! Runs the engine on sockets, disk and timers.
