"""Black-box recorder and checker for networks of `pawl node` processes."""
