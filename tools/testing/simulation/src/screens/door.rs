//! A node's HTTP layer, with named shapes and tokens, and the way to it over the simulated network.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use sv_http::{
    Access, Config, Health, Keys, LoadedShapes, LocalChannel, LocalChannels, LocalServer, Node,
    ShapesInForce, Tokens, Upstream,
};
use sv_ports::Ingest;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::client::PATIENCE;
use crate::process::{Process, call};
use crate::world::{Place, TICK, World};
use crate::{cpu, session};

pub const SECRET: &str = "the-secret-of-the-simulation-and-of-its-tokens";

pub struct Door {
    server: LocalServer,
    channels: LocalChannels,
}

struct Serving(Upstream, Arc<dyn Ingest>);

impl Node for Serving {
    fn serving(&self) -> Option<(Upstream, Arc<dyn Ingest>)> {
        Some((self.0.clone(), self.1.clone()))
    }

    fn health(&self) -> Health {
        unreachable!("clients ask only for shapes")
    }

    fn status(&self) -> BoxFuture<'static, Value> {
        unreachable!("clients ask only for shapes")
    }

    fn metrics(&self) -> String {
        unreachable!("clients ask only for shapes")
    }
}

impl Door {
    /// Returns `None` in a world that has no named shapes.
    pub fn new(world: &World, upstream: Upstream, ingest: Arc<dyn Ingest>) -> Option<Door> {
        let (file, channel_heartbeat) = world.named_shapes.get()?.clone();
        let file =
            LoadedShapes::first(file).unwrap_or_else(|error| panic!("the shapes are refused: {error}"));
        let shapes = Arc::new(ShapesInForce::new(file.into(), None, 1 << 30));
        shapes.follow(&upstream);
        shapes.confirm();
        let access = || {
            let keys = Keys::secret(SECRET).expect("it is long enough");
            let tokens = Tokens { keys, issuer: None, audience: None, trusts_iat: true };
            Access::new(Some(SECRET)).with_named_shapes(shapes.clone(), tokens)
        };
        let config = Config {
            // The node spreads these times by a counter that all seeds share, so clients must give up first.
            heartbeat: Duration::from_secs(3600),
            channel_heartbeat,
            ..session::config()
        };
        Some(Door {
            server: LocalServer::new(config.clone(), access(), Arc::new(Serving(upstream.clone(), ingest))),
            channels: LocalChannels::new(upstream, config, access()),
        })
    }
}

/// The node reads a token's times by the machine's clock, so no token here expires.
pub fn token(claims: &Value) -> String {
    let mut claims = claims.clone();
    (claims["iat"], claims["exp"]) = (1.into(), u32::MAX.into());
    let key = jsonwebtoken::EncodingKey::from_secret(SECRET.as_bytes()).expect("it is long enough");
    jsonwebtoken::encode(&Default::default(), &claims, &key).expect("any claims can be signed")
}

/// Sends a request on a new connection. The future that comes with the response drives both ends of that connection.
async fn send(
    process: Arc<Process>,
    request: Request<Empty<Bytes>>,
) -> Option<(Response<Incoming>, impl Future<Output = ()>)> {
    let (ours, theirs) = tokio::io::duplex(1 << 16);
    let serving = process.roles()?.door.as_ref()?.server.serve(theirs);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(ours)).await.ok()?;
    let mut driver = future::join(serving, connection).then(|_| future::pending()).boxed();
    let (response, _) =
        future::select(sender.send_request(request).map(Result::ok).boxed(), driver.as_mut().map(|()| None))
            .await
            .factor_first();
    Some((response?, driver))
}

fn request(url: &str, token: &str) -> Request<Empty<Bytes>> {
    let request = Request::get(url).header(AUTHORIZATION, format!("Bearer {token}"));
    request.body(Empty::new()).expect("the URL is encoded")
}

/// Returns `None` if the connection breaks before the response is whole.
pub async fn get(world: &Arc<World>, place: Place, url: &str, token: &str) -> Option<Response<Bytes>> {
    let (process, request) = (world.process(place)?, request(url, token));
    let sent = send(process.clone(), request);
    let exchange = async move {
        let (response, driver) = sent.await?;
        let (head, body) = response.into_parts();
        let body = body.collect().into_stream().take_until(driver).boxed().next().await?.ok()?.to_bytes();
        charge(str::from_utf8(&body).ok()?);
        Some(Response::from_parts(head, body))
    };
    call(world, (Place::Clients, process), PATIENCE, exchange.into_stream()).next().await?.ok()?
}

/// The text of an event stream, as it arrives. It is empty if the request is refused, and ends if the connection breaks.
/// The response's handle comes first, in the form of the comment that changes it.
pub fn events(world: &Arc<World>, place: Place, url: &str, token: &str) -> BoxStream<'static, Bytes> {
    let process = world.process(place).expect("it has been booted");
    let text = send(process.clone(), request(url, token)).map(|sent| {
        let (response, driver) = sent.filter(|(response, _)| response.status().is_success())?;
        let handle =
            format!(": electric-handle {}\n\n", response.headers()["electric-handle"].to_str().ok()?);
        let body = response.into_body().into_data_stream().take_until(driver);
        let body = body.scan((), |(), piece| future::ready(piece.ok()));
        Some(
            stream::iter([handle.into()])
                .chain(body.inspect(|piece| charge(&String::from_utf8_lossy(piece)))),
        )
    });
    let text = text.map(stream::iter).flatten_stream().flatten();
    call(world, (Place::Clients, process), PATIENCE, text).filter_map(|it| future::ready(it.ok())).boxed()
}

/// The client's end of a channel.
pub struct Connection {
    pub to_node: mpsc::UnboundedSender<Value>,
    /// It ends if the connection breaks.
    pub from_node: BoxStream<'static, String>,
}

pub fn connect(world: &Arc<World>, place: Place) -> Connection {
    let process = world.process(place).expect("it has been booted");
    let ((to_node, frames), there) = (mpsc::unbounded_channel::<Value>(), process.clone());
    let frames = stream::unfold((frames, world.clone()), move |(mut frames, world)| async move {
        let frame = frames.recv().await?;
        world.travel(Place::Clients, place).await;
        Some((frame, (frames, world)))
    });
    let links = world.clone();
    let unless_full = move |frame: String| {
        let (world, has_rows) = (links.clone(), frame.contains("\"messages\":"));
        async move {
            while has_rows && world.links.lock().are_sockets_full {
                sleep(TICK).await;
            }
            frame
        }
    };
    let session = async move {
        let channel = there.roles().and_then(|roles| roles.door.as_ref()?.channels.open());
        let Some(LocalChannel { to_node, from_node }) = channel else { return stream::empty().boxed() };
        let pass_on = move |frame: Value| future::ready(to_node.unbounded_send(frame.to_string())).map(drop);
        from_node
            .take_until(frames.for_each(pass_on))
            .inspect(|frame| charge(frame))
            .then(unless_full)
            .boxed()
    };
    let from_node = call(world, (Place::Clients, process), PATIENCE, session.flatten_stream());
    Connection { to_node, from_node: from_node.filter_map(|frame| future::ready(frame.ok())).boxed() }
}

fn charge(text: &str) {
    cpu::charge_write(text.matches("\"key\":").count());
}
