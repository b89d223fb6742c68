//! The files of the node's page, which are compiled into the binary.

/// The page loads and calls only its own origin, and no string can become markup or script.
pub(crate) const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; \
    style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// Returns the content type and the text of the file at the URL `path`.
pub(crate) fn find_asset(path: &str) -> Option<(&'static str, &'static str)> {
    Some(match path {
        "/" => ("text/html; charset=utf-8", include_str!("../assets/index.html")),
        "/style.css" => ("text/css; charset=utf-8", include_str!("../assets/style.css")),
        "/main.js" => (SCRIPT_TYPE, include_str!("../assets/main.js")),
        "/chain.js" => (SCRIPT_TYPE, include_str!("../assets/chain.js")),
        "/committee.js" => (SCRIPT_TYPE, include_str!("../assets/committee.js")),
        "/credit-time.js" => (SCRIPT_TYPE, include_str!("../assets/credit-time.js")),
        "/dag.js" => (SCRIPT_TYPE, include_str!("../assets/dag.js")),
        "/dom.js" => (SCRIPT_TYPE, include_str!("../assets/dom.js")),
        "/forks.js" => (SCRIPT_TYPE, include_str!("../assets/forks.js")),
        "/health.js" => (SCRIPT_TYPE, include_str!("../assets/health.js")),
        "/lookup.js" => (SCRIPT_TYPE, include_str!("../assets/lookup.js")),
        "/lookup-address.js" => (SCRIPT_TYPE, include_str!("../assets/lookup-address.js")),
        "/lookup-transaction.js" => (SCRIPT_TYPE, include_str!("../assets/lookup-transaction.js")),
        "/notices.js" => (SCRIPT_TYPE, include_str!("../assets/notices.js")),
        "/proofs.js" => (SCRIPT_TYPE, include_str!("../assets/proofs.js")),
        "/rpc.js" => (SCRIPT_TYPE, include_str!("../assets/rpc.js")),
        "/wait.js" => (SCRIPT_TYPE, include_str!("../assets/wait.js")),
        "/work-nodes.js" => (SCRIPT_TYPE, include_str!("../assets/work-nodes.js")),
        _ => return None,
    })
}
