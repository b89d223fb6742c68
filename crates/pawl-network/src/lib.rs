//! Authenticated, framed peer connections over TCP and TLS.
