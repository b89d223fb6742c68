# A call holds its permit until the node has finished it

## The problem

A Bitcoin-family node has a fixed number of RPC threads, and cannot cancel a call. pawl limited its calls in five places, and four of them counted waiting callers instead of occupied threads. So each timeout, disconnected pool or ended session added a call, most of all while the node was slow (`bugs/abandoned-calls-filled-rpc-threads.md`).

## The design

`RpcClient` sends each request in a task that owns a permit, so no caller can omit it. A caller's timeout ends only its own wait.

| Event | The caller gets | The permit is released |
|---|---|---|
| The node answers | The answer | At once |
| The connection closes, or a proxy answers 502 or 504 | The error | Once `getrpcinfo` lists no call of the method from before that, or fails |
| `getrpcinfo` gets no answer | The error | When the node answers, or `getrpcinfo` does not list the method |
| `getrpcinfo` has not listed the method for 10 s | The error | At once |
| 600 s pass, except in a flush | The error | At once, since a node that forbids `getrpcinfo` never shows a loss |

Callers that wait for a permit are supervised too, so they fail within 15 s if the node is gone. All share one open `getrpcinfo`, whose number would otherwise grow with theirs.

## Which listed call belongs to a request

`getrpcinfo` gives only a method and a duration. The first version took any younger call of the method, so later calls kept a permit for 600 s (`bugs/later-calls-kept-permits.md`). `command_matcher.rs` now has the rule for every budget: a request of N calls matches at most N successive commands, and none that starts over 1 s after its connection has closed.

## Options

| Option | Verdict |
|---|---|
| One semaphore of 15 | Pools and RPC clients could starve validation, and a call's supervision could wait for that call's permit. |
| A permit per lane | Eight lanes and the other callers exceed 16 threads, and operators would have to change `rpcthreads`. |
| **Fixed budgets, in `call_budget.rs`** | Chosen. A flush, pools and RPC clients cannot take the permits of validation. |
| A longer delay after a short session | It slows the growth but does not bound it, and delays each ordinary restart. |

## What remains

Permits are in memory, so each restart of pawl can start one more scan.

The node completes an interrupted batch, whose permit is released with its current call. A batch that is lost without notice cannot be told from later calls of its method, until it has matched one per call.
