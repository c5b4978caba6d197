//! A header's value with variables, such as `https://${host}${target}`.

/// What stands between `${` and `}`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Variable {
    ClientIp,
    /// With no port.
    Host,
    Port,
    /// The path and the query.
    Target,
    Path,
    /// The route's own part of the path.
    Prefix,
    /// What follows the route's prefix in the path.
    Rest,
    /// With its question mark.
    Query,
    /// A request's header, in lower case.
    Header(String),
    /// One of the query's, with its escapes.
    Parameter(String),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Piece {
    Text(String),
    Variable(Variable),
}

/// Splits `text`. `$${` stands for `${`, and any other dollar for itself.
pub(crate) fn parse(mut text: &str) -> Result<Vec<Piece>, String> {
    if text.chars().any(|it| it.is_ascii_control() && it != '\t') {
        return Err("a header's value cannot hold a line break or another control character".into());
    }
    text = text.trim_ascii();
    let mut pieces = Vec::new();
    let mut plain = String::new();
    while let Some((before, after)) = text.split_once("${") {
        plain.push_str(before);
        if before.ends_with('$') {
            plain.push('{');
            text = after;
            continue;
        }
        let (name, rest) =
            after.split_once('}').ok_or("a `${` has no `}`: write `$${` for those two signs")?;
        if !plain.is_empty() {
            pieces.push(Piece::Text(std::mem::take(&mut plain)));
        }
        pieces.push(Piece::Variable(variable(name)?));
        text = rest;
    }
    plain.push_str(text);
    if !plain.is_empty() || pieces.is_empty() {
        pieces.push(Piece::Text(plain));
    }
    Ok(pieces)
}

fn variable(name: &str) -> Result<Variable, String> {
    Ok(match name {
        "client_ip" => Variable::ClientIp,
        "host" => Variable::Host,
        "port" => Variable::Port,
        "target" => Variable::Target,
        "path" => Variable::Path,
        "prefix" => Variable::Prefix,
        "rest" => Variable::Rest,
        "query" => Variable::Query,
        _ if let Some(parameter) = name.strip_prefix("query.")
            && !parameter.is_empty() =>
        {
            Variable::Parameter(parameter.into())
        }
        _ => match name.strip_prefix("header.").map(str::parse::<http::HeaderName>) {
            Some(Ok(header)) => Variable::Header(header.as_str().into()),
            _ => {
                return Err(format!(
                    "`${{{name}}}` is no variable: write client_ip, host, port, target, path, prefix, rest, query, query.NAME or header.NAME"
                ));
            }
        },
    })
}
