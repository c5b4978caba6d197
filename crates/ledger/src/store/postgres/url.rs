//! Splits a `postgres://` URL into its settings, by libpq's rules (PostgreSQL manual, section 34.1.1.2).
//!
//! tokio-postgres has a parser too, but ends the login at the first `@` anywhere, and adds the query's hosts and ports to
//! those before it, where libpq replaces them. No error here repeats a part of the URL, which may be a password's.

use percent_encoding::percent_decode_str;

/// A URL's parts, with their escapes.
pub(super) struct Url<'a> {
    login: &'a str,
    servers: &'a str,
    database: &'a str,
    /// All that comes before the query, with its question mark.
    pub(super) start: &'a str,
    pub(super) query: &'a str,
}

/// Names and values, each name once.
#[derive(Default)]
pub(super) struct Settings(Vec<(String, Vec<u8>)>);

impl<'a> Url<'a> {
    pub(super) fn split(url: &'a str) -> Self {
        let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
        let (login, rest) = match rest.split_once('@') {
            Some((login, rest)) if !is_past_the_servers(login, rest) => (login, rest),
            _ => ("", rest),
        };
        let (place, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (servers, database) = place.split_once('/').unwrap_or((place, ""));
        Self { login, servers, database, start: &url[..url.len() - query.len()], query }
    }

    /// The query has the last word.
    pub(super) fn settings(&self) -> Result<Settings, String> {
        if self.servers.contains('@') {
            return Err("it has a second @ before its hosts; write one in a name or a password as %40".into());
        }
        let (user, password) = self.login.split_once(':').unwrap_or((self.login, ""));
        let servers = self.servers.split(',').map(host_and_port).collect::<Option<Vec<_>>>();
        let servers = servers.ok_or(
            "a host or its port is malformed; write HOST:PORT or [IPV6]:PORT, and in a password write / as %2F and ? as %3F",
        )?;
        let (hosts, ports): (Vec<_>, Vec<_>) = servers.into_iter().unzip();
        let mut settings = Settings::default();
        for (name, value) in [
            ("user", user),
            ("password", password),
            ("host", &hosts.join(",")),
            ("port", &ports.join(",")),
            ("dbname", self.database),
        ] {
            settings.set(name, value);
        }
        for parameter in self.query.split('&').filter(|parameter| !parameter.is_empty()) {
            let Some((name, value)) = parameter.split_once('=') else {
                return Err(
                    "a parameter has no value; write NAME=VALUE, and in a value write & as %26".into()
                );
            };
            match (&*percent_decode_str(name).decode_utf8_lossy(), value) {
                // JDBC's spelling.
                ("ssl", "true") => settings.set("sslmode", "require"),
                (name, _) if is_a_name(name) => settings.set(name, value),
                _ => return Err("a parameter's name is malformed; in a value, write & as %26".into()),
            }
        }
        Ok(settings)
    }
}

impl Settings {
    /// An empty value means the default.
    fn set(&mut self, name: &str, escaped: &str) {
        self.take_bytes(name);
        if !escaped.is_empty() {
            self.0.push((name.into(), percent_decode_str(escaped).collect()));
        }
    }

    pub(super) fn take_bytes(&mut self, name: &str) -> Option<Vec<u8>> {
        let at = self.0.iter().position(|setting| setting.0 == name)?;
        Some(self.0.remove(at).1)
    }

    pub(super) fn take(&mut self, name: &str) -> Result<Option<String>, String> {
        self.take_bytes(name).map(|value| text(name, value)).transpose()
    }

    /// Those that are left, as `name='value'`.
    pub(super) fn into_keywords(self) -> Result<String, String> {
        let mut keywords = Vec::new();
        for (name, value) in self.0 {
            let value = text(&name, value)?.replace('\\', "\\\\").replace('\'', "\\'");
            keywords.push(format!("{name}='{value}'"));
        }
        Ok(keywords.join(" "))
    }
}

fn text(name: &str, value: Vec<u8>) -> Result<String, String> {
    String::from_utf8(value).map_err(|_| format!("its {name} is not UTF-8"))
}

/// Whether an `@` between `before` and `after` is in the database's name or the query. Otherwise it ends a login, whose
/// password may hold a `/` or a `?` where that cannot be read as the end of the servers.
fn is_past_the_servers(before: &str, after: &str) -> bool {
    let Some(end) = before.find(['/', '?']) else { return false };
    if !before[..end].split(',').all(|server| host_and_port(server).is_some()) {
        return false;
    }
    match before.split_once('?') {
        Some((_, query)) => query.split_once('=').is_some_and(|(name, _)| is_a_name(name)),
        None => !after.split('?').next().is_some_and(|path| path.contains('/')),
    }
}

fn is_a_name(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_')
}

/// Either may be empty.
fn host_and_port(server: &str) -> Option<(&str, &str)> {
    let (host, rest) = match server.strip_prefix('[') {
        Some(address) => address.split_once(']')?,
        None => server.split_at(server.find(':').unwrap_or(server.len())),
    };
    if rest.is_empty() {
        return Some((host, ""));
    }
    let port = rest.strip_prefix(':')?;
    (port.is_empty() || port.parse::<u16>().is_ok()).then_some((host, port))
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn read(url: &str) -> String {
        let mut settings = Url::split(url).settings().unwrap();
        settings.0.sort();
        settings.into_keywords().unwrap()
    }

    /// The values are those that libpq's `PQconninfoParse` gives.
    #[test]
    fn a_url_has_the_settings_that_libpq_finds_in_it() {
        for (url, settings) in [
            ("db/pay?user=edge@project.test", "dbname='pay' host='db' user='edge@project.test'"),
            ("db:6432/pay?password=p@ss", "dbname='pay' host='db' password='p@ss' port='6432'"),
            ("app@db/pay?options=a@b", "dbname='pay' host='db' options='a@b' user='app'"),
            ("db/pay@eu", "dbname='pay@eu' host='db'"),
            ("/pay?host=/run/a@b", "dbname='pay' host='/run/a@b'"),
            ("app:a?b:c@db", "host='db' password='a?b:c' user='app'"),
            ("db/pay?port=6432", "dbname='pay' host='db' port='6432'"),
            ("a@db:1/pay?host=b,c&port=2,3&user=d&dbname=e", "dbname='e' host='b,c' port='2,3' user='d'"),
            ("[::1]:6432,db,%2Frun/", "host='::1,db,/run' port='6432,,'"),
            ("db?ssl=true", "host='db' sslmode='require'"),
        ] {
            assert_eq!(read(&format!("postgres://{url}")), settings, "{url}");
        }
    }

    /// libpq takes the first for a login and fails on the second.
    #[test]
    fn a_query_needs_no_path_and_a_password_may_hold_a_slash() {
        assert_eq!(read("postgres://db?user=edge@project.test"), "host='db' user='edge@project.test'");
        assert_eq!(read("postgres://app:a/b=@db/pay"), "dbname='pay' host='db' password='a/b=' user='app'");
        assert_eq!(read("postgres://app:/b@db/pay"), "dbname='pay' host='db' password='/b' user='app'");
    }

    #[test]
    fn any_password_comes_through_and_no_error_shows_one() {
        let mut random = StdRng::seed_from_u64(1);
        let signs = Vec::from_iter("@/?:&=,[]%'\\ 7aé".chars());
        for _ in 0..20_000 {
            let noise = String::from_iter(
                (0..random.random_range(1..8)).map(|_| signs[random.random_range(..signs.len())]),
            );
            let escaped = utf8_percent_encode(&noise, NON_ALPHANUMERIC);
            for url in
                [format!("postgres://app:{escaped}@db/pay"), format!("postgres://db/pay?password={escaped}")]
            {
                let mut settings = Url::split(&url).settings().unwrap();
                assert_eq!(settings.take("password"), Ok(Some(noise.clone())), "{url}");
                assert_eq!(settings.take("host"), Ok(Some("db".into())), "{url}");
            }
            if let Err(error) = Url::split(&format!("postgres://app:{noise}SECRET@db/pay")).settings() {
                assert!(!error.contains("SECRET"), "{error}");
            }
        }
    }
}
