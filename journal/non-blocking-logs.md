# Logs that cannot stop a service

## Problem

The subscriber wrote to standard error on the thread that votes. With a full pipe, the next line froze the signer, and SIGTERM with it.
`pawl deposits` had the same fault on both streams, and exited if standard output was closed.

## Options

| Option | Why not |
|---|---|
| `O_NONBLOCK` on the descriptor | The flag belongs to the open file description, which the shell and other processes share. It does nothing for a file on a hung disk. |
| `tracing-appender` | Not built. The credits on standard output and the wallet's progress need the same queue, with a bound in bytes, and 2,000 nodes on one machine should not each keep an idle thread. |
| `LineWriter`: a queue bounded in bytes, and a thread that starts on demand | Chosen. |

The final `error:` line of `main` and the panic hook use the same queue. A direct write there would block the exit.
