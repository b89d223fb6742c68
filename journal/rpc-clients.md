# JSON-RPC 2.0 and a generated client

**The specification.** Going through it found two deviations: a `params` that is no object or array got -32602 instead of -32600, and a batch whose results were too large got one error without ids,
although its calls had run. A null `params` is invalid too, but the manual of release 0.2.0 sent it, so it stays accepted.

**The client.** `@open-rpc/generator` needed four changes before its TypeScript client compiled and ran:

| Problem | Change |
|---|---|
| Types were named by hashes | A title on every subschema |
| `"type": ["array", "null"]` lost its null | `oneOf` |
| `uint64` is no format of JSON Schema | No formats |
| With `"paramStructure": "by-name"`, the client looks its arguments up by name in an array, and refuses every call with a required one | The server also takes parameters by position, in the order of their declaration |

The last could have been a patch to the generator, but each user would need it.
