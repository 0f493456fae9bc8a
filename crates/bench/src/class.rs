//! The classes of request, for each of which waits are reported separately.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Dashboard,
    Report,
    AdHoc,
    Basket,
    Upload,
    LinesOnly,
}

impl Class {
    pub const ALL: [Self; 6] =
        [Self::Dashboard, Self::Report, Self::AdHoc, Self::Basket, Self::Upload, Self::LinesOnly];

    pub fn is_query(self) -> bool {
        self <= Self::AdHoc
    }

    pub fn label(self) -> &'static str {
        match self {
            Self::Dashboard => "dashboard",
            Self::Report => "report",
            Self::AdHoc => "ad hoc",
            Self::Basket => "basket",
            Self::Upload => "upload",
            Self::LinesOnly => "lines only",
        }
    }
}
