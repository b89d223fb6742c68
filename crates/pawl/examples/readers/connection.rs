//! Minimal JSON-RPC clients, of which one process can run ten thousand.

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use soketto::handshake::{Client, ServerResponse};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};
use tokio_util::compat::{Compat, TokioAsyncReadCompatExt};

/// A response, or with `params` a notification.
#[derive(Deserialize)]
pub struct Message<'a> {
    pub id: Option<usize>,
    pub subscription: Option<u64>,
    #[serde(borrow)]
    result: Option<&'a RawValue>,
    error: Option<Value>,
    pub params: Option<Box<Message<'a>>>,
}

impl<'a> Message<'a> {
    pub fn get_result(&self) -> Result<&'a str> {
        self.result.map(RawValue::get).with_context(|| format!("error {}", json!(self.error)))
    }
}

fn format_call(id: usize, method: &str, parameters: &Value) -> String {
    json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": parameters }).to_string()
}

async fn connect_socket(address: &str) -> Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub struct HttpConnection(BufReader<TcpStream>);

impl HttpConnection {
    pub async fn connect(address: &str) -> Result<Self> {
        Ok(Self(BufReader::new(connect_socket(address).await?)))
    }

    /// Returns the body of the response.
    pub async fn send_request(&mut self, request_line: &str, body: &str) -> Result<Vec<u8>> {
        let headers = format!("content-type: application/json\r\ncontent-length: {}", body.len());
        let request =
            format!("{request_line} HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n\r\n{body}");
        self.0.write_all(request.as_bytes()).await?;
        let (mut line, mut length) = (String::new(), 0);
        while line != "\r\n" {
            line.clear();
            ensure!(self.0.read_line(&mut line).await? > 0, "the node closed the connection");
            ensure!(!line.starts_with("HTTP/1.1 429"), "HTTP 429");
            if let Some(value) = line.strip_prefix("content-length:") {
                length = value.trim().parse()?;
            }
        }
        let mut body = vec![0; length];
        self.0.read_exact(&mut body).await?;
        Ok(body)
    }

    pub async fn call_method(&mut self, method: &str, parameters: &Value) -> Result<Vec<u8>> {
        self.send_request("POST /", &format_call(0, method, parameters)).await
    }
}

pub struct WebSocket(soketto::Sender<Compat<TcpStream>>, soketto::Receiver<Compat<TcpStream>>);

impl WebSocket {
    pub async fn connect(address: &str) -> Result<Self> {
        let mut client = Client::new(connect_socket(address).await?.compat(), "localhost", "/");
        if let ServerResponse::Rejected { status_code } = client.handshake().await? {
            bail!("HTTP {status_code}");
        }
        let (sender, receiver) = client.into_builder().finish();
        Ok(Self(sender, receiver))
    }

    pub async fn send_call(&mut self, id: usize, method: &str, parameters: &Value) -> Result<()> {
        Ok(self.0.send_text(format_call(id, method, parameters)).await?)
    }

    pub async fn receive_message(&mut self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.1.receive_data(&mut bytes).await?;
        Ok(bytes)
    }
}
