//! A small S3 server on loopback, which has no bulk delete, holds foreign keys and breaks connections.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use super::GENERATE;
use crate::support::{Site, succeeded};

#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Vec<u8>>,
    /// The reply to each of these has been cut once.
    cut: BTreeSet<String>,
}

impl Bucket {
    /// One key at a time.
    fn list(&self, query: &str) -> String {
        let field = |name| query.split('&').find_map(|it| it.strip_prefix(name)).unwrap_or("");
        let is_next =
            |key: &str| key.starts_with(field("prefix=")) && key > field("continuation-token=");
        let entry = self.objects.iter().find(|it| is_next(it.0)).map_or(String::new(), |(key, bytes)| {
            format!(
                "<Contents><Key>{key}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>\
                 <IsTruncated>true</IsTruncated><NextContinuationToken>{key}</NextContinuationToken>",
                bytes.len()
            )
        });
        format!("<ListBucketResult>{entry}</ListBucketResult>")
    }

    fn answer(&mut self, stream: &TcpStream) -> Option<()> {
        let mut reader = BufReader::new(stream);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let size = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let (call, mut body) = (head.first()?.replace("%2F", "/"), vec![0; size.unwrap_or(0)]);
        reader.read_exact(&mut body).ok()?;
        let (method, target) = call.rsplit_once(' ')?.0.split_once(' ')?;
        let (status, body) = match (method, target.strip_prefix("/bucket/")) {
            ("GET", None) => (200, self.list(target.split_once('?')?.1).into_bytes()),
            ("GET", Some(key)) => {
                self.objects.get(key).map_or((404, vec![]), |it| (200, it.clone()))
            }
            ("PUT", Some(key)) => {
                self.objects.insert(key.into(), body);
                (200, vec![])
            }
            ("DELETE", Some(key)) => {
                self.objects.remove(key);
                (204, vec![])
            }
            _ => (501, vec![]),
        };
        let head = format!(
            "HTTP/1.1 {status} \r\nConnection: close\r\nETag: \"e\"\r\n\
             Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        let reply = [head.as_bytes(), &body].concat();
        let is_cut = target.contains("bundles") && self.cut.insert(call.clone());
        reader.get_mut().write_all(&reply[..reply.len() - if is_cut { 5 } else { 0 }]).ok()
    }
}

#[test]
fn backups_work_beside_foreign_keys_through_broken_connections_and_with_no_bulk_delete() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, mut bucket) = (listener.local_addr().unwrap(), Bucket::default());
    bucket.objects.extend(["rc//notes", "rc/backups//notes"].map(|key| (key.into(), vec![1])));
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = bucket.answer(&it)));
    let run = |site: &Site, line: &str| {
        let mut command = site.command(&format!("{line} s3://bucket/rc"));
        command
            .env("AWS_ENDPOINT_URL_S3", format!("http://{address}"))
            .env("NO_PROXY", "127.0.0.1");
        command.envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")]);
        succeeded(line, command.output().unwrap())
    };
    let (home, target) = (Site::embedded(), Site::embedded());
    home.json("generate ring --name gone --ranks 4 --steps 4");
    run(&home, "backup");
    home.json("delete gone");
    home.json(GENERATE);
    assert!(run(&home, "backup --keep 1").contains("Removed 1 earlier backup, and freed"));
    run(&target, "cluster init --from");
    assert_eq!(target.json("steps sea"), home.json("steps sea"));
}
