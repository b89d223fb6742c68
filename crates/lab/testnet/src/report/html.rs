//! `report.html`: one self-contained page that draws the report and its time series.

use serde_json::Value;

/// Returns the page for `data`, which has the fields `report`, `series` and `seed`.
pub(super) fn render_page(data: &Value) -> String {
    // `<` occurs only in JSON strings. Escaped, it cannot end the script element or start a comment.
    let data = data.to_string().replace('<', "\\u003c");
    let style = format!("<style>{}</style>", include_str!("../../assets/report.css"));
    let scripts = format!(
        r#"<script id="data" type="application/json">{data}</script><script type="module">{}</script>"#,
        include_str!("../../assets/report.js")
    );
    include_str!("../../assets/report.html")
        .replace("<!-- style -->", &style)
        .replace("<!-- scripts -->", &scripts)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn embedded_text_cannot_end_its_script_element() {
        let data = json!({"report": {"description": "</script><!-- style --><!-- scripts -->"}});
        let page = render_page(&data);
        let (_, rest) = page.split_once(r#"type="application/json">"#).unwrap();
        let (embedded, _) = rest.split_once('<').unwrap();
        assert_eq!(serde_json::from_str::<Value>(embedded).unwrap(), data);
    }
}
