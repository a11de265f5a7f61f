//! HTTP with no socket, for a client in the same process. The simulation's clients use it.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::DuplexStream;

use super::api::{Api, Node, Request, Routed};
use crate::access::rules::Access;
use crate::config::Config;
use crate::transport::callers::Callers;

/// One node's side of such connections. They carry no channels, for which there is [`LocalChannels`](crate::LocalChannels).
pub struct LocalServer {
    api: Arc<Api>,
    callers: Arc<Callers>,
}

impl LocalServer {
    pub fn new(config: Config, access: Access, node: Arc<dyn Node>) -> LocalServer {
        let callers = Callers::new(&config);
        LocalServer { api: Arc::new(Api::new(config, access, node)), callers }
    }

    /// Speaks HTTP/1.1 on the stream, until the client closes it.
    pub fn serve(&self, stream: DuplexStream) -> BoxFuture<'static, ()> {
        let (api, (caller, _)) = (self.api.clone(), self.callers.add(Ipv4Addr::LOCALHOST.into()));
        let service = service_fn(move |request| {
            let (api, request) = (api.clone(), Request::new(request, caller.clone()));
            let respond = async move {
                Ok::<_, Infallible>(match api.route(request).await {
                    Routed::Answered(response) => response,
                    Routed::Shape(request) => api.answer(request).await,
                    _ => panic!("a local connection carries no channel"),
                })
            };
            respond.boxed()
        });
        Builder::new().serve_connection(TokioIo::new(stream), service).map(drop).boxed()
    }
}
