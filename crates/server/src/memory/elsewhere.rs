//! Moves work that a client asked of a server which is too small for it to one that is not.

use ripplecast_api::{ApiError, ErrorKind};
use ripplecast_net::Request;
use ripplecast_schedule::Limits;
use ripplecast_trace::ServerId;

use super::room_bytes;
use crate::Server;
use crate::calls::Until;

/// The members that have the room for which this server has refused something for good.
fn larger(server: &Server, error: &ApiError) -> Vec<ServerId> {
    let own_bytes = room_bytes(server.config.memory_bytes);
    let is_final = error.kind == ErrorKind::Full && !error.is_transient();
    let refusal = error.refusal.as_ref().filter(|it| is_final && it.limit == own_bytes);
    let catalogue = server.control.catalogue();
    let members = catalogue
        .members
        .values()
        .filter(|it| it.id != server.id && !it.draining && it.release == server.config.release);
    let fit =
        members.filter(|it| refusal.is_some_and(|own| own.request <= room_bytes(it.memory_bytes)));
    fit.map(|member| member.id).collect()
}

/// Turns such a refusal into one that sends the client to the next server.
pub(crate) fn passing(server: &Server, error: ApiError) -> ApiError {
    let Some(other) = larger(server, &error).pop() else { return error };
    let address =
        server.control.catalogue().members.get(&other).map(|it| server.url_of(&it.address));
    ApiError::unavailable(error.cause)
        .cure(format!("ask another, such as {}", address.unwrap_or_default()))
}

/// The `outcome` of a request on this server, unless that is such a refusal and another does it.
pub(crate) async fn or_elsewhere<R, T>(
    server: &Server,
    request: &R,
    outcome: Result<T, ApiError>,
) -> Result<T, ApiError>
where
    R: Request<Reply = Result<T, ApiError>>,
{
    let Err(error) = outcome else { return outcome };
    for other in larger(server, &error) {
        if let Ok(reply) = server.call(other, request, Until::Silent(Limits { leniency: 2 })).await
        {
            return reply;
        }
    }
    Err(passing(server, error))
}
